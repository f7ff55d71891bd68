# runtime-704: a peer that accepts no connection stalls a statement for 56 s (open)

**Found by** a model reviewer of the known gaps.

**Symptom.** A new connection to a node that answers pings, but accepts no connection, fails after 56 s instead of 7.

**Cause.** The initiator cannot tell that node from one with a long queue of TLS work ([slow-handshakes.md](../slow-handshakes.md)).

**Attempts.** None was built. The timeout of 7 s failed 218 imports on slow workers. A fix needs the pong to say whether the acceptor has taken the socket, which changes the wire protocol.

**Test.** `KnownOverloadBugsTest.connectionThatIsNeverAcceptedFailsAfterTheSilenceTimeout`.
