# The removal of a dead node blocked the replacement of a log member

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Symptom.** Of four nodes a log member and the other node die. The latter is removed and a node is added, but the member is not replaced. d7e3101 replaces it.

**Cause.** With the [count of silent removals](bug-removed-disk-counts-as-image.md), each step of a member change needed three established
nodes, and so did establishing the new node. Only two were left.

**Fix.** The count exists because the two dead nodes and one disk image can pass the census of the old map. But that recovery election also needs the vote of every voter of the
old list, and the fault model limits the lost disks among the current voters. So a step is safe if more voters than the new list may lose have stored the previous step, and
have been in every list since the last witnessed one (`Raft::IsStepSafe`). `LogMembers.unwitnessed_voters` names the others, so a new leader knows them too. The plain majority of the established
nodes is still required, so a cluster without a silent removal behaves as before.

| Rejected | Reason |
|---|---|
| Dead nodes do not count, like those that are being removed | That is the count's absence: `GATE_COUNTS_REMOVED_NODES=0` loses an entry in the model. |
| Each step keeps half of the previous list | Two such steps replace a majority: `TRACKS_UNWITNESSED_VOTERS=0` loses an entry in the model. |
| Establish the new node with two of four | Its evidence would then open the gate for every later change, and the old map does not list it. |

**Tests.** `test_dead_member_is_replaced_after_the_removal_of_another_dead_node`, `MemberChangeTest.HalfOfTheVotersStayUntilTheirListIsWitnessed`, and the two rules of the model.
`OneHistoryTest.NodeThatIsRemovedWhileDownCountsUntilAMajorityHasStoredThat` required the blocked replacement. It now requires that the first one completes and that the second one waits.

Larger searches, with `HAS_FAULTS_DURING_CHANGES=0 MAX_REMOVALS=1`, found no violation:

| Further parameters | States |
|---|---|
| `NODE_COUNT=6 MAX_DISK_FAULTS=1 MINIMIZES_RECORDS=1 HAS_RECOVERY_OF_LATER_LISTS=0` | 6,532,691 |
| `MAX_DISK_FAULTS=2 HAS_RECOVERY_OF_LATER_LISTS=0` | 12,972,795 |
| `MAX_DISK_FAULTS=1 MAX_LISTS=2 MAX_ELECTIONS=1` | 10,206,267 |

With `MINIMIZES_RECORDS=1` the last two have a spurious counterexample, in which a node stores a map without its history. The earlier model has it too, in the last one.

**Cost.** One field in the member list, and one more list entry once such a change is witnessed. Until the dead member is started or removed too, the new node is not established: a second
replacement waits, and so does the census after a restart of all nodes. Both messages name the dead node.
