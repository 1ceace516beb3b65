# An idle session outlived its timeout under leader changes

- **Found by** an independent tester (a model).
- **Symptom:** in a cluster without writes whose leader changed more often than every 10 minutes, a session never expired.
- **Cause:** a new leader continues from the log time of the last entry, so the idle time since that entry was lost.
- **Fix:** while a session exists, an idle leader appends an empty command: after a quarter of its term so far, and at least
  every 1/60 of the session timeout.
- **Incomplete first fix:** it checked that once a second, from the end of a term's first second. On three processes with a timeout of 15 s, a session
  expired after 18 s with a leader change every 3.6 s, but was still open after 60 s with one every 0.8 s. The check now runs at every tick, and the cleanup at a term's first.
  The session then expired after 19 s with SIGTERM, and after 26 s with SIGKILL, whose elections do not count.
- **Rejected:** a clock that the followers keep running. It would count an outage, during which no client can renew a session.
- **Tests:** `SessionTest.IdleSessionExpiresAlthoughTheLeaderKeepsChanging` and `ShortTermTest`.
- **Cost:** about one synchronized entry per 10 s in an idle cluster, and about nine in a term's first second, until its last session has expired. Each leader change
  still delays an expiry by the election and up to 11 s.
