# runtime-704: a peer that accepts no connection stalls a statement for 56 s

**Found by** a model reviewer of the known gaps.

**Symptom.** A new connection to a node that answers pings, but accepts no connection, fails after 56 s instead of 7.

**Cause.** The initiator cannot tell that node from one with a long queue of TLS work ([slow-handshakes.md](../slow-handshakes.md)).

**Fix.** A pong says whether its sender has any accepted connection in a handshake. Only such a pong extends the wait. A slow node accepts on the loop that answers the ping, so it still gets 56 s.
Naming the initiator's port would be exact, but fails behind address translation. A timeout of 7 s for all had failed 218 imports on slow workers.

**Test.** `SlowHandshakeTest.silenceTimeoutAppliesToAPeerThatAcceptsNoConnection`, which failed before the fix. It replaces the case of `KnownOverloadBugsTest`, and requires the error of the silence timeout.

**Cost.** The unused request id of a pong. A node of 0.5 sends 0, and keeps the long wait. So does a node while it has the unfinished handshake of another peer.
