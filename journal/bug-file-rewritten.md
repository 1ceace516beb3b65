# A file that was saved during its import lost rows

**Found by** an independent tester of files (a model).

**Symptom.** A file of 600,000 rows was overwritten in place by a version without its first 1,000 rows. The import exited with 0, and
1,000 links of both versions were missing. After a truncation, the last cost was stored with half its digits.

**Cause.** `FileImport` reads a file twice. The second pass continued at its byte offset in the new content, and was compared with nothing.

**Fix.** `InputFile` keeps a checksum of each block of 128 KiB from the first pass. A later pass verifies a block before it returns any of
its bytes, so every stored row is a validated one. The short last block covers a change of the size.

| Option | Verdict |
|---|---|
| Compare size and modification time | Misses a write within one timestamp tick or through `mmap`, and refuses a `touch` |
| Compare the hash at the end | The wrong rows are stored by then |
| Import a private copy | The full graph needs 28 GB |

**Test.** `InputFileTest.SecondPassReturnsOnlyBytesOfTheFirst`.

**Cost.** 8 bytes of memory per 128 KiB, and one more copy and checksum of the file in each pass. [bug-misread-rows](bug-misread-rows.md) has the time, together with other fixes.
