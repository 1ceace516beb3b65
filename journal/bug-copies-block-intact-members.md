# Copies of other nodes' directories blocked the restart of intact log members

**Found by** a developer, as a cost of [detecting copies](bug-old-copy-starts-second-history.md).

**Symptom.** More than half of the nodes restart from copied directories. The log's members have their own, but the cluster needs `spantree recover`.

**Cause.** The census refused, because the copied nodes could have been the majority that stored a later member list. It ignored that the voters can [prove their list](restart-without-operator.md#the-design) themselves.

**Fix.** The rule does not apply if they do: every majority of the voters then has more intact disks than may be images, and any later change began with a commit by such a majority. All members of a log of two or more are enough, unless its members were being changed.

**Model.** The exception for images from before a growth no longer excuses a census with that proof. `voters_prove_their_list_after_growth` has no violation in 1,868,367 states, and loses an entry with `LIST_PROOF_HAS_MARGIN=0`.

**What remains.** A sole member cannot prove its list. Its intact disk beside copies looks like its image beside copies, after the log has moved to nodes that joined later. That is one image, which the fault model allows, so the wait stays.

**Test.** `test_restart_needs_no_operator_if_only_nodes_without_a_log_are_copies`, in which the sole member is an expected failure.

**Cost.** None within the fault model. Images of two voters, beside copies of most nodes, are no longer refused if they reach no current node.
