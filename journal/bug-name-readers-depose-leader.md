# Readers of all site names slowed writes and deposed the leader

**Found by** an independent tester of storage and security (a model).

**Symptom.** With 250,000 names and 36 clients that repeated `GET /v1/sites`, the median write took 0.6 s instead of 45 ms. Some runs had elections and 504s.

**Cause.** The leader copied all 8 MB on its log thread for each request, and again for each resend after 300 ms. The gateway indexed them again for each reply.

**Fix.** The list only grows, so `SiteNameCache` keeps a prefix of it and asks for what follows, in pages of 256 KiB and with one call at a time. A reader is
answered after a last page that was requested after its arrival, which keeps the read linearizable. A checksum of the prefix detects names that a forced recovery
has dropped. A lookup of over 1,024 ids takes the same path, since its reply was as large.

**Test.** `ReadersOfAllNamesShareOneCopyThatArrivesInPages`.

**Cost.** A second copy of the names, up to 8 MiB, at a node that has listed them, and up to 32 round trips for its first list. The peer protocol has four new fields.
