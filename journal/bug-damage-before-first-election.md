# A new cluster never elected a leader after damage to one member's `log/end`

**Found by** runs of fresh simulator seeds: 780155 and 780186, and 9301273 and 9309167 with `--resize`.

**Symptom.** One founder's `log/end` was damaged before the first election had ended. The log then waited for ever, although it had no entry to lose.

**Cause.** The first election required that all voters are founders, and a member with a damaged file was none. Every other recovery election
needs disks that have joined, which a new cluster lacks.

**Fix.** A voter without entries that knows of no committed member list is a founder, damaged or not. The first election needs an undamaged
founder in every majority. That went too far for a member whose files [show that it had entries](bug-damaged-log-passes-as-new.md). A sole member
with a damaged file, or two of three, still elect no leader and keep their files. The Spin model `first_election.pml` has a counterexample without either rule.

**Test.** `CorruptionTest.FirstElectionToleratesADamagedMinority`.

**Cost.** None.
