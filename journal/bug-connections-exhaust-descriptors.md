# Idle connections ended a node that had few descriptors

**Found by** an independent tester of storage and security (a model).

**Symptom.** With a limit of 256 descriptors, idle connections from one address made the log fail to open a segment. The node exited.

**Cause.** The budgets for clients, pending refusals and peer handshakes were independent, and omitted the node's own descriptors.

**Fix.** The kernel assigns the lowest free descriptor, so its value shows the total use. The HTTP listener closes an accepted socket
in the last quarter of the range, and the peer listener in the last eighth, as before. A refusal there also closes the oldest
incomplete handshake, so that silent connections cannot keep a peer out.

**Test.** `test_descriptor_limit.py`.

**Cost.** A node that uses three quarters of its descriptors accepts no further client.
