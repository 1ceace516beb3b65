# One read error disabled an intact checkpoint

**Found by** an independent tester of the known limits (a model).

**Symptom.** After one `EIO` on `slot-0.checkpoint`, a one-node cluster acknowledged no write until it was restarted.

**Cause.** `Checkpointer` ignored a rejected file until a download or a new checkpoint replaced it. Neither can happen to the only copy.

**Fix.** The rejection lasts 5 s. Every read verifies the checksums, so another attempt is safe. The forest's timer for a rebuild now
restarts only after a successful load, since a damaged file would otherwise restart it at each attempt.

**Test.** `test_only_checkpoint_is_read_again_after_a_read_error`.

**Cost.** A damaged file that no peer can replace is read up to its damage again after each 5 s.
