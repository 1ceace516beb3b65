# Trailing semicolons became part of a name

**Found by** an independent tester of the clients (a model).

**Symptom.** Under `cost,from,to;;`, the row `1,Aachen,Köln;;` stored the site `Köln;;`, so a triangle had 6 sites.

**Cause.** Titles are compared without punctuation, and names byte for byte.

**Fix.** A row is refused if an unquoted last value and its title end with the same delimiter character, or a first one and its title start with it.
Removing the characters would need a second pass over the quotes of `"Köln";;`.

**Test.** `PlannerFilesTest.DelimitersOfAnotherDialectAreNoPartOfAName`.

**Cost.** Two comparisons per row with names, which the [timing of the tokenizer's fix](bug-tab-before-quote.md) includes.
