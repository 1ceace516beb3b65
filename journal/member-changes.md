# Member changes of the log

## Problem

Resizing must add and remove log members. Single-server changes are well known, but their proof assumes
that disks never forget, and the proof of [rejoining](rejoining.md) assumed a fixed list. `docs/log.md`
has the combined rule.

## Options

| Variant | Outcome |
|---|---|
| The caller adds or removes one member per call | Every caller would need the order of steps, the catch-up test and the leader's removal, and would lose a learner at each election. The log commits a whole target instead. |
| The leader commits its own removal | Needs a leader outside its list, and candidates outside theirs: a node that alone holds the entry which removes it blocks the others' election. Transferring leadership first, and sending no removal to the removed node, avoids both. |
| Learners get entries from the start of a term | A learner can then hold the only copy of a new term's entry, refuse a candidate whose uncommitted list makes it a voter, and be unable to stand itself. They start after the first commit. |
| The recovery election as it was | Unsafe. C is down while A, B and C are replaced. A and B are emptied for reuse, C returns, and all three elect C's old log. No list ever had a damaged member while it was in use. |
| Require a majority of intact disks | Safe, but a log of two members could no longer restore one of them. |
| The same, only while the list has a target | Kept. It needs the target committed before the first step and cleared after the last: otherwise an uncommitted last step looks like a stable list. |
| Voters of a recovery election become rejoining | Closes the hole below, but a candidate that dies in mid-election then stops the log. |
| They vote only for that election's voters until they have its first entry | Kept. It never applies to a fixed list. |

The hole, found on paper and then reproduced as
`RecoveryElectionVoidsAForgottenVoteForACandidateOfAnotherList`: only D stores the entry that adds it.
C votes for D two terms ahead and loses its disk. A, B and C hold a recovery election in a lower term, and
A and C commit. B then gets D's delayed request, which completes D's majority.

The same review found an older one: an emptied candidate could win a term a second time with delayed
copies of the votes for its previous boot. Votes now name the candidate's nonce.

## Cost

With the disks of two members of three emptied at once, the survivor used to win, possibly without an
acknowledged write. The log now waits for `--force-log-recovery`.

## What the tests found

- **A livelock** in about one seed of 100, always with two voters. The leader told its successor to
  start an election, then appended a learner's admission, and so refused the successor. It won the next
  election itself and began again. Admissions now wait during a transfer.
- **An idle dead voter counted as caught up**, since it stored everything committed. A live voter was
  removed first, and the rest had no majority. Caught up now includes the last list.
- **A commit that waited behind catch-up reads**, in a whole-cluster seed with a payload cache of 512
  bytes. The leader evicted an entry that was still waiting for its round, and read it back on a lane
  that a slow disk had filled for seconds. Wrong guess: that deleting many segments delayed the appends.

## Checks

A seed of `IsSafeWhileMemberChangesRaceWithLeaderChanges` passes through about 14 sets of voters. After
the first two fixes 24,000 seeds passed. Ten bugs were planted (`tests/mutations`), and a scenario
catches each. The default seeds of the random tests catch three: overlapping changes, a learner that
counts, and a snapshot without the list. They miss the change before the first commit of a term. One
planted bug, a list that outlives its replaced entry, at first passed its scenario, whose new log ended
before that index.
