# A URL replacement applied to another node after a drain

**Found by** an independent tester of upgrades (a model).

**Symptom.** `cluster up` moved from base port 8000 to 9000, and a node joined on port 8003. Once node 3 was drained or removed, the new node was listed with port 9003.

**Cause.** A [replacement](bug-copy-lists-original-urls.md) was selected by the old URL alone, and ended only while the list contained the new one.

**Fix.** `--replace-url` names the node id, which is never reused. That also covers base ports whose ranges overlap, so both special cases are gone.

**Test.** `test_url_replacement_of_a_drained_node_applies_to_no_other`. **Cost.** None; no release has the flag.
