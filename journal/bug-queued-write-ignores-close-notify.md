# A queued write applied although its client had sent `close_notify` during a pause

| | |
|---|---|
| Found by | An independent tester of [the fix for `close_notify`](bug-close-notify-is-no-close.md) (a model) |
| Symptom | Writes without a session waited in a gateway for their majority check, and the gateway was paused. Their clients sent `close_notify` without a FIN, and wrote other costs through another node. After the pause, the abandoned writes overwrote those in 11 of 12 rounds. |
| Cause | The gateway's thread sees the close only once the HTTP thread has decrypted the alert. After a pause the two race. |
| Fix | Unread input counts as a close too, unless the client has pipelined a request. A mutex covers the time between reading the alert and shutting the socket down. The tester's case then failed 0 of 12 rounds. |
| Not chosen | Counting all unread input, which would refuse the writes of a client that pipelines continuously. |
| Limit | The race remains if a pipelined request waits behind the write. It is a known issue, with a case of the test. |
| Cost | A delayed write gets 503 if the first request behind it arrives just before the check. One uncontended lock for each TLS write without a session, which was not timed. |
| Test | `test_queued_write_is_dropped_after_close_notify_during_a_pause` |
