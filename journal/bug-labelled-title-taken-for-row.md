# A title line with labels was refused as a row

**Found by** an independent tester of the clients (a model).

**Symptom.** `Project:;FTTH North;Year:;2024` above `link_id;site_a;site_b;cost` was refused. 0.1.0 skipped it.

**Cause.** Any line with a number in the cost column and text in the other fields counted as a row above the header.

**Fix.** A line whose id ends with a colon is a title. Without an id column it stays refused, since a site name may end with a colon.

**Test.** `PlannerFilesTest.TitleLineWithALabelAsItsLinkIdIsNoRow`.

**Cost.** None per row.
