# An empty chunked response aborted a command

**Found by** a review of earlier leads (a model), with a mock proxy.

**Symptom.** A command ended with SIGABRT if the body `0\r\n\r\n` of a proxy's error arrived split after its third and fourth byte.

**Cause.** Beast 1.81 has a [wrong assertion](library-assumptions-network.md). The server's parser was compiled without it, but not the client's.

**Fix.** The same for `client/http_connection.cc`, the only other file that instantiates a parser.

**Test.** `test_command_connections.py::test_empty_chunked_response_that_arrives_in_pieces`.

**Cost.** None.
