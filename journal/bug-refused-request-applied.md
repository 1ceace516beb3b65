# A request got 503 and took effect

**Found by** independent testers of the log and of the request record (models).

**Symptom.** The leader lost its majority after it had appended a node removal, a job restart, a session close or new site
names. The client got 503, which means "not applied", and the next leader committed the entry.

**Cause.** `LogClient` sent these requests, and the start of a restore, as `CallKind::kRepeatable`. `LeaderCaller` reports an
unanswered send as `OUTCOME_UNKNOWN` only for the other kinds. The HTTP handlers had the same mistake for their own timeout of
60 s, which a long pause of the node reaches, and `spantree nodes` for the error of its last attempt.

**Fix.** They are `kIdempotentWrite`. So they get 504 after an unanswered send, and are not sent to a silent leader, which keeps
most refusals definite. The resend interval now depends on the request's body instead of its kind, so small requests keep 300 ms.
Creating a session stays repeatable, because no client learns the id of a session whose reply was lost.
`POST /v1/admin/init` keeps 503 for a founding in progress: programs are told to repeat it on that status.

**Test.** `tests/log/request_outcome_test.cc`.

**Cost.** These requests can get 504. After 500 ms without contact with the leader they wait for one round trip. Not measured.
