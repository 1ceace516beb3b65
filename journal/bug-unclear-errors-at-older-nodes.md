# The clients did not say that a node was older than they are

**Found by** a review (a model), which ran the commands and the Python package against nodes of the previous release.

**Symptom.** Nothing wrong was stored or returned: queries, watches, backups, restores and plain writes worked, and the other requests were refused whole.
But `import` reported only an unknown parameter `job_checksum`, `export` called a complete export incomplete, and Python's retried it until its timeout.

**Cause.** The clients passed the node's error on, and took a missing `Spantree-Link-Count` for a truncated response.

**Fix.** An error about a path or a parameter, which the client and not its user chooses, and a missing header now say to upgrade the nodes first.

**Test.** `test_proxied_streams.py::test_older_node_is_named_as_the_cause`.

**Cost.** None.
