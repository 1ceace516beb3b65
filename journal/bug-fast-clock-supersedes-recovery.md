# A clock that was ahead stops a later forced recovery

| | |
|---|---|
| Found by | An independent tester of the core (a model). It is open. |
| Symptom | A leader's clock was a day ahead for 3 s. After a later forced recovery, a former member returned with a lost commit, and all nodes answered 503. Their files are kept. |
| Cause | The time of a history's last commit is a maximum, so that history seems to have continued after the recovery. |
| Why it remains | The files equal those of a majority that did continue, as in [the opposite case](bug-slow-clock-hides-commit.md). Storing the latest commit's time instead of the maximum would help once a commit follows the correction, but a backward step would then hide earlier commits too. That risks acknowledged writes to avoid an outage, so it was not built. |
| Test | `test_member_whose_clock_was_ahead_does_not_supersede_the_recovery` is the expected failure. |
