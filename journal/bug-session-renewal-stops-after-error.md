# One error ended the renewal of a session

**Found by** an independent tester of the clients (a model).

**Symptom.** Suspected from the code, and shown only against a fake API: after one status 500, an import or a restore no longer renewed its session, which could then expire during a long wait.

**Cause.** `SessionRenewer` continued only after `UNAVAILABLE`. The transport converts retryable errors such as `DISK_FULL` to that, but not `INTERNAL`.

**Fix.** Only `SESSION_EXPIRED` ends the renewal.

**Test.** `ClientTest.SessionRenewalContinuesAfterAnError`.

**Cost.** Up to four requests per second while such an error lasts.
