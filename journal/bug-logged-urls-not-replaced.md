# A second change of the base port listed the previous URLs

**Found by** an independent tester of the clients (a model).

**Symptom.** In 4 of 60 starts of five nodes on another base port, `/v1/endpoints` briefly listed an earlier port range.

**Cause.** `cluster up` took the [URLs to replace](bug-copy-lists-original-urls.md) only from the membership files. A short run can stop with its URLs in the log but in none of those.

**Fix.** It also replaces the URLs of the last start, which `cluster.json` has.
That still missed those of an earlier start if no run since had updated a membership file. So `cluster.json` now keeps each node's URLs from the
oldest one that a membership file has, in the optional field `former_http`.

**Test.** `test_urls_that_only_the_log_has_are_replaced_too`, `test_logged_urls_are_replaced_after_further_starts` and
`test_cluster_file_drops_the_urls_before_the_stored_one`.

**Cost.** The membership file of a removed node is never updated, so with one the list grows by a URL per change of the base port.
