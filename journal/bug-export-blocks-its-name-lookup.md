# On a full node, an export blocked its own lookup of site names

**Found by** an independent tester (a model).

**Symptom.** `spantree export --graph` of a graph with site names always failed on a full node, with an error line at the end of its CSV.

**Cause.** The list of all names reserves 32 MiB, and the command's own export held the only overdraft that readers get on a full node.

**Fix.** If the list fails, the command looks the names up by id, which reserves nothing. An export that has started therefore also continues without the log's majority,
if its node knows the names. So the test of a failed lookup now refuses the lookups with a proxy, instead of stopping two of three nodes.

**Cost.** Such an export first tries the list for 3 s, and then sends a request per 150 names.

**Test.** `test_export_names.py`.
