# `cluster init` founded a second cluster at an emptied member

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** An emptied member was its own only seed. It suggested `cluster init`, which succeeded, although its cluster ran and listed it.

**Cause.** Notices went only to the founding seeds and to past and present log members.

**Fix.** Every node also notifies the next three nodes of the table. An emptied node that gets a notice refuses to found, and rejoins
through the sender. It then notifies its own successors, so a longer run of emptied nodes is covered too. Notices from the leader to all
nodes would need a connection to each, which large clusters avoid.

**Test.** `test_emptied_member_that_is_its_own_seed_rejoins`.

**Cost.** Up to three more connections and six small messages per second for each node.
