# The console kept lost answers after a forced recovery

**Found by** an independent tester of the clients (a model).

**Symptom.** The page showed 3 × 10^13 updates per second for ten minutes, and kept a lost change and an answer that depended on it.

**Cause.** It [reloaded](bug-console-stale-answers.md) only for another cluster id, which a forced recovery keeps.

**Fix.** When the tree's version jumps by a million or more, the page reads at a version in the middle of the jump, and reloads if that is lost. Reloading at each jump would repeat during a bulk import.

**Test.** `test_answers_and_rates_are_cleared_after_a_forced_recovery`. **Cost.** One read per jump.
