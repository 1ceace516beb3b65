# A node divided by zero while it resolved a peer's name

**Found by** continuous integration, once, in the network tests under ThreadSanitizer. 60 further runs under load did not show it.

**Symptom.** `Connector::ConnectSocket` raised SIGFPE: `HostLookup` had returned neither an error nor an address.

**Cause.** The [fix for hung lookups](bug-hung-name-lookup-blocks-command.md) waited for an eventfd with `async_wait`. Asio reuses the state of
a closed socket for the next descriptor, even while an event of that socket is queued. Reads and writes tolerate this, because their system
call says `EAGAIN`. A wait makes no system call, so it completed before the lookup had ended. A connector closes refused sockets all the time.

**Fix.** Each waiter reads the eventfd, which is now a semaphore. Asio's other empty success, `EAI_SYSTEM` with `errno` 0, becomes an error.
The only other `async_wait` on a descriptor, in `PeerChannel`, is followed by a write that tolerates `EAGAIN`.

**Test.** `HostLookupTest.EventOfAClosedSocketDoesNotEndTheLookup` queues such an event. It failed at its first run without the fix.

**Cost.** One `read` per lookup. Not measured.
