# Quotes after a tab became part of a name

**Found by** an independent tester of the clients (a model).

**Symptom.** A triangle with rows such as `"Aachen",<TAB>"Köln",<TAB>1` was stored with 6 sites and exit status 0.

**Cause.** The tokenizer skipped only spaces before a quote, but trimmed tabs from unquoted fields.

**Fix.** It skips tabs too, unless they are the delimiter. The quote must close in its line: the search for a header reads tab-separated
lines between commas first, and would refuse a multiline title.

**Test.** `PlannerFilesTest.TabsBeforeAQuotedFieldAreDropped`.

**Cost.** One comparison per field. An import of 240,000 named links took 1.41 to 1.55 s, and 1.53 to 1.78 s with a415ad4.
