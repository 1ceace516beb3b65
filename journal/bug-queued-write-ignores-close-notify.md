# A queued write applied although its client had sent `close_notify` during a pause

| | |
|---|---|
| Found by | An independent tester of [the fix for `close_notify`](bug-close-notify-is-no-close.md) (a model) |
| Symptom | Writes without a session waited in a gateway for their majority check, and the gateway was paused. Their clients sent `close_notify` without a FIN, and wrote other costs through another node. After the pause, the abandoned writes overwrote those in 11 of 12 rounds. |
| Cause | The gateway's thread sees the close only once the HTTP thread has decrypted the alert. After a pause the two race. |
| Fix | If the socket has unread input, the gateway's check waits until the HTTP thread has read it. Input that is still unread after 20 ms counts as a close. A mutex covers the time between reading the alert and shutting the socket down. |
| What failed | The first version counted unread input as a close unless the client had pipelined a request. Behind one, the race remained in 15 of 20 runs. |
| Still open | The node reads at most 64 KiB ahead, so it cannot see an alert behind more. Refusing all delayed writes of such a connection would break clients that pipeline deeply. |
| Cost | A delayed write with unread input can block the gateway's thread for 20 ms, and then gets 503. One uncontended lock for each TLS write without a session, which was not timed. |
| Test | `test_queued_write_is_dropped_after_close_notify_during_a_pause` |
