# A client that passes a low `min_version` can see an older version

**Found by** an independent check of a record of requests (a model). A client wrote at the majority, and then read with `min_version=0` at an
isolated node, which answered with the version before that write.

**Why it stays.** Take a second client that has seen nothing and sends the same bytes to the same node. The manual promises it an answer in a
partition. The node receives equal input in both cases, so it answers both or neither. Refusing both removes the reads that `min_version` exists for.
A floor per connection would not help there, since the two reads go to different nodes; a floor per session is the same parameter under another name, and a
partitioned node does not know the session's last write.

**The argument's limit.** An independent tester (a model) showed that it covers only a client that changes nodes in a partition. In a healthy
cluster, 7 of 900 reads with `min_version=0` missed a write that the same connection had just had acknowledged. A floor per connection would fix that
part, and has not been built. Refusing every such read in a partition would fix the rest, at the price of the feature.

**What holds.** Reads without `min_version` are linearizable, and both shipped clients always pass their highest version.

**Test.** `test_known_issues.py::test_version_does_not_decrease_for_a_client_that_passes_no_floor` and
`test_open_defects.py::test_version_does_not_decrease_on_one_connection`, expected to fail.
