# An idle session outlived its timeout under leader changes

- **Found by** an independent tester (a model).
- **Symptom:** in a cluster without writes whose leader changed more often than every 10 minutes, a session never expired.
- **Cause:** a new leader continues from the log time of the last entry, so the idle time since that entry was lost.
- **Fix:** while a session exists, an idle leader appends an empty command: after a quarter of its term so far, and at least
  every 1/60 of the session timeout, checked once a second.
- **Rejected:** a clock that the followers keep running. It would count an outage, during which no client can renew a session.
- **Test:** `SessionTest.IdleSessionExpiresAlthoughTheLeaderKeepsChanging`.
- **Cost:** about one synchronized entry per 10 s in an idle cluster, until its last session has expired. Each leader change
  still delays an expiry by the election and up to 11 s.
