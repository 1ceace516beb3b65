# Two valid files with a quote after a tab were refused

**Found by** an independent tester of the file fixes (a model).

**Symptom.** A tab-separated header with an escaped quote in a multiline title was refused, and so was a row with ditto marks after a comma and a tab.

**Cause.** The tokenizer took any second quote in the line for the end of a quoted field.

**Fix.** It skips escaped quotes, and a quote directly before a delimiter and a tab opens no field.

**Test.** `PlannerFilesTest.TabsBeforeAQuotedFieldAreDropped`.

**Cost.** After a tab, a quoted value cannot start with a delimiter and a tab.
