# The C++ client continued after a restore had lost its writes

**Found by** the developer (a model), from a caveat in the docs.

**Symptom.** After a restore the client replaced its expired session, and its next write raised the version floor beyond the lost
versions. So an idle `import --job ''` could report success without its earlier rows. This was found by reading.

**Cause.** A write sends no version floor.

**Fix.** A client that has written reads once at its floor after it opens another session. A lost floor gets 410, which fails the write.

**Test.** `ClientTest.DoesNotContinueAfterARestoreThatHasLostItsWrites`.

**Cost.** One read per replaced session. Not measured.
