# A second change of the base port listed the previous URLs

**Found by** an independent tester of the clients (a model).

**Symptom.** In 4 of 60 starts of five nodes on another base port, `/v1/endpoints` briefly listed an earlier port range.

**Cause.** `cluster up` took the [URLs to replace](bug-copy-lists-original-urls.md) only from the membership files. A short run can stop with its URLs in the log but in none of those.

**Fix.** It also replaces the URLs of the last start, which `cluster.json` has. Those of an earlier start are still missed if no run since has updated a membership file.

**Test.** `test_urls_that_only_the_log_has_are_replaced_too`.

**Cost.** None.
