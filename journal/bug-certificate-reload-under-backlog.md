# A new certificate lost messages that were in transit

**Found by** the developers: `ReplacementOfTheAuthorityLosesNoMessage` failed in 7 of 60 runs under ThreadSanitizer and load.

**Causes.** Both were in the [fix for the replacement of the CA](bug-ca-replacement-fails-writes.md).

- `PeerChannel::GetIdleDuration` ignored retired connections. Between the retirement and the next handshake the channel looked idle
  for ever, so the check for idle connections, every 3 s, closed the connection with its frames.
- Certificates were checked only at a frame boundary, and one write gathers up to 64 frames. Under a backlog a write seldom ends at a
  boundary, so the replaced certificate stayed in use.

**Failed attempt.** The second cause was found by reading and taken for the whole: with only its fix, 9 of 60 runs failed. A trace of each
opened, retired and closed connection then showed the first.

**Fix.** Retired connections count as activity. Certificates are checked before every write, and a retired connection only completes its frame.
The backlog's 2 s for a connection start after that frame. Then 60 of 60 runs passed.

**Test.** `RetiredConnectionInUseIsNotClosedAsIdle` and `BacklogDoesNotKeepAReplacedCertificateInUse`.

**Cost.** With TLS, two atomic loads more per write. Not measured.
