# Long paths without a client starved other paths

**Found by** the developers; reproduced by an independent tester (a model).

**Symptom.** 16 clients requested a path of 250,000 links and disconnected after 50 ms, repeatedly. A path of 300 links got 429 in 20 to 27 of 30 requests.

**Cause.** All paths above 256 links shared 8 entries at the replica, which cannot tell that a client has left.

**Fix.** A node first asks for at most 4,096 links, for which the replica has a separate limit. A longer path then waits at the node that holds the client's connection, two at a time, and
is dropped if that has closed by its turn. A cancellation message would have done the same, but needs an id through the Api, the router and the replica.

**Test.** `path_queue_test.cc`.

**Cost.** A path of over 4,096 links takes a second round trip and repeats the work for its first 4,096. Not measured. `PathQuery` has a new field in the peer protocol.
