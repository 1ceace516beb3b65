# A plain spelling after a stored typographic variant became a second site

**Found by** reasoning; the journal had it as a known misreading.

**Symptom.** One file stored `St John’s`. A later file with `St John's` imported with exit status 0, as another site.

**Cause.** Names are looked up by hash. A variant's plain spelling can be computed, but not a plain spelling's variants.

**Fix.** `import` and `apply` fetch the name table once and compare each new name with the folded stored ones.

**Still open over HTTP**, and so in Python. Fetching up to 8 MiB for each request with a new name is quadratic for a program that adds sites one by one.
Looking up the likely variants would cost every write with a hyphenated name a call to the leader, and miss the others. An index of folded names in the
log would make its state depend on the version of Unicode. None of these was built.

**Test.** `test_import_refuses_the_plain_spelling_of_a_stored_variant`.

**Cost.** One fetch of the table in each import with names. The time is not measured.
