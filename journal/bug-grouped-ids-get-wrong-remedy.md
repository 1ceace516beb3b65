# The remedy for quoted, space-grouped ids stored them as names

**Found by** an independent tester of the clients (a model).

**Symptom.** sqlite3's row `2,"1 785","1 234",5` under an export's header was refused, and the advised `--literal-names` stored names instead of ids.

**Cause.** These bytes equal an export's marker of its first name, so the refusal is necessary, but it named the option of only one reading.

**Fix.** The error also names `--no-site-names`.

**Test.** `AmbiguousRowsTest.GroupedIdsThatEqualANameMarkerGetTheRemedyForIds`.

**Cost.** None.
