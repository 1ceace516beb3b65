# Concurrent imports without link ids overwrote each other

**Found by** an independent tester (a model), from a caveat in the docs.

**Symptom.** Two imports of 20,000 rows each exited with 0, and 20,000 links remained.

**Cause.** The client checked that its ids were unused, and wrote later. Nothing covered the time between.

**Fix.** A link id guard (`src/log/link_id_guards.h`). The session declares its first id, and gets the log's version. The client's check
covers the puts up to that version, and the leader all later ones: it records the lowest remaining id that another session puts, and
refuses the request that would reach it.

Reserving the range in the log was rejected. A killed client would block the range for 10 minutes, a pipe does not know its
length, and a concurrent put with an explicit id would either still be overwritten, or be refused on behalf of a dead client.
With guards the first writer of an id wins. The price is that the loser may have stored a prefix, which its error states.

**Tests.** `tests/log/link_id_guards_test.cc`, `test_numbered_import_stops_before_the_link_of_a_concurrent_import`, and for Python's
`put_links`, which had the same race, `test_numbered_links_do_not_replace_those_of_a_concurrent_call`.

**Cost.** Log format 3. While a guard exists, the leader decodes and sorts the link ids of every other session's write. Not measured.
