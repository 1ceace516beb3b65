# A hexadecimal color was refused as a comment

**Found by** an independent tester of the clients (a model).

**Symptom.** An extra first column with `#ff0000` and `blue` was refused. d7e3101 stored the file.

**Cause.** Any value without `#` made those with it comments.

**Fix.** `#` with six or eight hexadecimal digits is a value of an extra column, unless an unmarked value is hexadecimal too or has a digit, as a code does.
`#f00` stays refused, with an upgrade step: `#ABC` beside `XYZ` is probably a comment.

**Test.** `PlannerFilesTest.HexColorBesideWordsIsNoComment`.

**Cost.** A row that is commented out as `#facade` among words is stored, as by d7e3101.
