# Clients gave up on refusals for memory that they could have passed

| | |
|---|---|
| Found by | A reviewer of the code (a model), and an independent tester (a model) of small nodes |
| Symptoms | Two isolated size refusals, 6 s apart, ended an import. Default batches failed on a forest node under 600 MiB, even deletes. A put into a full node was retried for 10 minutes without any output. |
| Causes | The timer of size refusals was never reset, and the pipelined writes of a session shared it. The clients recognized a size refusal by the words "smaller request", and did not divide a batch. |
| Fix | An error has the field `is_size_refusal`; the words count only if it is absent, as from 0.2.0. Each request has its own timer, which counts only the retries that get a size refusal. When it expires, the clients halve a batch that need not be atomic. An input of a single batch stays whole, since 0.2.0 documents it as atomic; a reviewer (a model) noticed that the first fix divided it. If every attempt was refused, the halves reuse its sequences, so a job or a source keeps its session. The first refusal of a full node prints a warning. |
| What failed | On a real node of 250 MiB, `apply` hung in 2 of about 20 runs. The first guess was that a 429 between the size refusals reset the timer, as it did at first. A trace showed more: the second batch waited in the node for the first, held the only overdraft of the memory, and won it again at each retry. A write now stops its session's later ones once it has been refused and one of them has timed out in the node. |
| Fixed later | After an attempt with an unknown outcome, such as at a killed node, the clients [reported that outcome instead of halving](bug-batches-not-halved.md). |
| Not built | A batch size that the cluster announces. It would have to hold for full nodes, so it would divide batches that 0.2.0 stores atomically. |
| Cost | Each halving takes 5 s. The C++ client keeps the rows of its pending requests, up to 32 MB. |
| Tests | `test_size_refusals.py`, `test_clients_divide_a_default_batch_that_cannot_fit` |
