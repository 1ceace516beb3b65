# A failed export command left a CSV that `import` accepted

**Found by** an independent tester of the exports (a model).

**Symptom.** Two of three nodes were killed during `spantree export`, before its first row with a site name. The command exited with status 1
after 297,685 of 300,001 rows, but its output ended with a whole row. The output after SIGTERM lacked the error line too.

**Cause.** Only the export's own callback wrote the line `error: the export is incomplete`. The lookup of the names throws, which bypasses that callback.

**Fix.** `IncompleteExportMarker` writes the line from its destructor and from a handler of SIGINT, SIGTERM and SIGHUP, unless the export has finished.

| Option | Verdict |
|---|---|
| Receive the signals in the event loop | The loop blocks while standard output is a full pipe, so the command would not end |
| **Write in the handler, and exit after 1 s if that blocks** | Chosen. The line is lost if the pipe's reader stays idle for that second, and after SIGKILL |

**Tests.** `test_failed_name_lookup_marks_the_export_as_incomplete` and `test_signal_marks_the_export_as_incomplete`.
