# Ids that `%g` had rounded were merged

**Found by** reasoning about R's notation; the journal had it as a known misreading.

**Symptom.** `numpy.savetxt(fmt="%g")` writes the sites 10000001 to 10000049 as `1e+07`. They were read as one site, with exit status 0.

**Cause.** R writes exactly 10000000 the same way, and that notation was accepted everywhere.

**Fix.** Such an id, from 10^6 on, is read only if the input shows that `%g` did not write it: by R's quoted header, by an id of seven plain
digits, or by `1e+05`. Refusing the notation altogether would refuse R's ordinary output.

A spreadsheet that replaces the digits after the 15th by zeros, without an exponent, leaves valid ids. No reader can tell them from real ones.

**Test.** `CsvNumbersTest.ReadsAnAbbreviatedIdOnlyIfTheInputShowsThatIdsAreExact`.

**Cost.** A file with such an id and none of that evidence is refused. The time is not measured.
An independent tester of the clients (a model) found that this refusal had no upgrade step. It stays, since R with `quote=FALSE` and `%g`
write the same bytes for different ids, and the changelog has the step.
