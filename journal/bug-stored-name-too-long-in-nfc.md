# A stored name that exceeds 255 bytes in NFC was refused in writes

| | |
|---|---|
| Found by | An independent tester of upgrades (a model) |
| Symptom | 0.1.0 had stored a name of 80 times U+0958. After the upgrade, HTTP writes and imports refused it as longer than 255 bytes. |
| Cause | The first pass over a request, which does not know the stored names yet, checked the length of the NFC form. |
| Fix | That length is an error only once the name is known not to be stored. |
| Test | `SiteNameCollectorTest.AcceptsAStoredNameThatIsTooLongInNfc` |
| Cost | None. |
