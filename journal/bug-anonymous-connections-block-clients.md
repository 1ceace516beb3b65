# Connections without a token could take all connections of a node

| | |
|---|---|
| Found by | A reviewer (a model), among the limits that `docs/security.md` admitted. |
| Symptom | With silent connections or `GET /livez` from two addresses, clients with a token and health checks got 429 or a reset. One address sufficed if the clients shared it, as behind a proxy. Silent connections to the HTTPS port also took a node with a limit of 256 MiB to 325 MiB. |
| Cause | A connection took its share of the limit when it was accepted, and kept it whether or not it ever showed a token. A public request also took one of the readers' connections. The 70 KiB of a TLS handshake had no bound but the connection limit. |
| Fix | A connection is anonymous until it has sent a permitted request to a route that is not public. At the limit, a new connection replaces the oldest anonymous one of the address that has the most. Accepting waits until that one is closed, so descriptors stay bounded. Anonymous connections are not readers, and with TLS there is at most one per MiB of the memory limit. |
| Rejected | A small fixed share for connections without a token. Every connection starts without one, so a flood would fill that share and still keep all new clients out. |
| What failed | The first version evicted only at the connection limit. All clients got through, but the node still reached 304 MiB. It now peaks at 39 MiB. |
| Test | `tests/regression/test_anonymous_connections.py`, and `AdmissionTest.EvictsTheOldestAnonymousConnectionOfTheAddressWithTheMost`. Three older tests of the limits filled them with silent connections, and now fill them with connections that have written. |
| Cost | An evicted connection is closed without a response. A client that shares its address with a flood can lose its handshake: on a node of 256 MiB under 8,000 connections per second, 2 of 122 writes had to be retried. In 0.2.0, 167 of 176 failed under 4,700 per second. |
| Not fixed | A flood of TLS ClientHello messages exhausts the CPU, as before. With one HTTP thread on a loaded machine, new connections then waited for over 10 s in the kernel's queue. |
