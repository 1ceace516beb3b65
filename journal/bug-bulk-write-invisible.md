# Reads missed bulk writes that had got status 200

**Found by** an independent tester of the request record (a model). The docs admitted it.

**Symptom.** Each `POST /v1/updates?bulk=true` got 200 and a version, and linearizable reads returned the version before the run for
as long as the run continued.

**Cause.** A request of a bulk run is answered at its commit, in the form of an acknowledgement.

**Fix.** Status 200 always follows the write's epoch. A run needs `bulk=stage`, whose answer is 202 with `staged_version`. The shipped
clients send that, and wait until the last version is visible before they report success. `bulk=true` and `bulk=last` are ordinary writes.

| Rejected | Why |
|---|---|
| Answer `bulk=true` with 202 | The released clients accept only 200. |
| Make linearizable reads wait for the run | Every reader would be refused for the minutes of an import, and the write would still miss the 2 s. |

**Test.** `test_status_200_acknowledges_a_bulk_request_and_202_does_not`.

**Cost.** Clients of earlier releases import by ordinary epochs. With 5 million links on 3 nodes of a loaded machine, in three alternating
runs, the previous release's `import` took 18.0 to 20.9 s. It took 5.8 to 6.1 s on its own server, and the new pair took 5.0 to 5.9 s. All totals agreed.
