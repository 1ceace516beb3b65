# The replacement of the CA lost messages, and an untrusted peer kept receiving

**Found by** an independent tester of the operator's tools (a model); the second part by reading.

**Symptom.** In the last step of the documented procedure, 6 to 12 writes per run waited 4.5 s and got 504.

**Cause.** Peer connections kept their old certificates. A session noticed that their CA had been removed only when it decrypted the
next message, which was then lost. For the same reason, a peer that sent nothing stayed connected.

**Fix.** `PeerChannel` checks a connection's certificates before each frame that it starts. If its own has been replaced, it retires
the connection: new frames use a new one, and the old one is read until it has been idle for 2 s. The peer retires its end when the
new connection arrives. If the peer's issuer is no longer trusted, the connection closes before the frame is written. So no message
travels under a certificate that the last step distrusts, and an idle connection needs no timer.

**Test.** `certificate_reload_test.cc`. `test_authority_is_replaced_without_an_outage` required the log line of such a closed
connection, which was the bug; the new tests check both directions of an untrusted connection instead.

**Cost.** After a new certificate, the first message on each connection waits for a handshake. Not measured.
