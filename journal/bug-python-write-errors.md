# Errors of Python writes misstated what was stored

**Found by** an independent tester of the clients (a model).

- A response that ended inside its header raised `JSONDecodeError`, a `ValueError`, which promises that nothing was stored. `http.client`
  takes the end of file for the end of the header. The endpoint now checks for it, and a 200 body is parsed inside the attempt, so one
  that cannot be parsed is retried under the same sequence like any broken connection.
- The reads of `put_links` (the check of the ids, the size of the tree, the wait after a bulk run) raised a plain `SpantreeError`. They now
  raise `WriteError`, with `stored_count` 0 or the row count. Likewise, an unknown outcome of opening or closing a session no longer counts
  as one of the updates.
- A proxy's 5xx with an error object of its own was taken for a node's refusal, so an applied write had `unknown_count` 0. Only status 429, and 503
  with one of a node's three codes, now mean "not applied".

**Tests.** `test_python_order.py`: `test_error_object_of_a_proxy_leaves_the_outcome_unknown`, `test_response_that_ends_anywhere_is_retried`, `test_failed_read_of_put_links_raises_write_error`. **Cost.** None.
