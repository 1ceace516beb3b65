# A damaged gzip pipe stored altered rows

**Found by** reading, and reproduced by an independent tester (a model).

**Symptom.** One flipped bit in row 1 of a piped gzip stream changed a cost from 900 to 100. 1,440,000 rows were stored before the checksum
failed, and the advised resumption kept the altered one.

**Cause.** A member's checksum is at its end, and a pipe was stored while it was read.

**Fix.** `InputFile` copies a pipe that starts with the gzip signature to an unnamed file. It is then validated completely, like any file.
A pipe from `zcat` still streams; only `zcat` sees that checksum.

**Test.** `test_gzip_pipe_is_verified_before_any_row_is_stored`.

**Cost.** The compressed size in `$TMPDIR`, and the transfer no longer overlaps the import. The time is not measured.
