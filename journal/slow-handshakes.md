# Handshakes with a slow peer

**Problem.** On a new fleet of 250 one-core workers, 64 sessions ran `IMPORT FILES` at once. Two cold workers on machines 3 to 6 times slower than the rest kept sending heartbeats, yet 218 imports failed on them within about 40 s
with "no response for 7000 ms to the handshake". We have no profile of those workers.

**Reproduction.** One transport with TLS runs in an interpreted JVM on one core, beside 24 or 48 busy threads. Its CONTROL connections are established. It opens 250 BULK connections, as the coordinator of an import does, and 8 s later 64 peers
open one to it. Each request has five attempts. The machine was shared, at a load of 50 to 110, and each row is one run. With 8 busy threads nothing failed. A second run of the second row had 100 failed connections. Admission was not measured without the probe.

| Change | Busy threads | Failed inbound requests, of 64 | Failed inbound connections | Inbound, s | Outbound, s |
|---|---|---|---|---|---|
| None | 48 | 64 | 320 | 41 | Unfinished at the end of the 170 s run |
| Probe | 48 | 0 | 108 | 90 | 82 |
| Probe, and a second TLS thread for inbound handshakes | 48 | 0 | 104 | 77 | 79 |
| Probe, and no admission while the TLS queue is not empty | 48 | 0 | 96 | 88 | 84 |
| **Probe and admission** | 48 | 0 | 0 | 36 | 106 |
| None | 24 | 64 | 320 | 42 | 135, and 99 of 250 failed |
| Probe | 24 | 0 | 178 | 66 | 64 |
| Probe that continues after the challenge | 24 | 0 | 30, all already established | 33 | 43 |
| **Probe and admission** | 24 | 0 | 0 | 20 | 62 |

**Cause.** We first suspected the TLS thread, but neither change to it helped. `HandshakeLimiter` stopped counting a handshake after 1 s on the control loop's timer, so it admitted 16 a second to a data loop that completed 3 to 6.
That loop then stalled for over 7 s, which also closed established connections. Both sides also gave the whole handshake 7 s, and a retry repeated its work at the end of the queue.

**Admission.** The limiter's second now elapses in five consecutive timers on the connection's own loop, so a lagging loop delays admission. A frozen peer still holds its slot for 1 s.

**Probe.** Between the TCP connect and the acceptor's challenge, `HandshakeProbe` pings the peer's established CONTROL connection, and each pong resets the silence timer, for up to 56 s. The challenge resets it too. The acceptor waits 63 s
instead of 7; `UnverifiedChannels` still bounds the number of such sockets. A paused peer, a partition in either direction, dropped SYN packets and a blocked data loop still cause the timeout after 7 s.

| Rejected | Why |
|---|---|
| A longer timeout for all handshakes | Delays the detection of a frozen peer |
| Any frame on the CONTROL connection counts | Frames also arrive during a one-way partition |
| The probe continues after the challenge | A blocked data loop would be detected after 56 s |

**Cost.** A peer that answers pings but accepts no connection, as when it has no file descriptors left, fails a new connection after 56 s instead of 7. The first CONTROL connection has no probe, and an acceptor of release 0.4 still closes after 7 s.
The simulation does not model the probe, and no fleet has run this change.

**Imports without a CONTROL connection.** On 1,000 workers one slow machine failed four imports five times each. An import repeated an unsent request only while the CONTROL connection stayed open, and at a first contact that connection's handshake
times out as well. A test reproduces this; the fleet's messages were not kept, so it is the likely cause, not a proven one. The request is now repeated up to 20 times while the health service is connected and has not declared the worker dead.
An import whose coordinator alone is cut off from a worker therefore fails after 140 s instead of 7. An established connection that falls silent still fails the import, since its request may have been executed.
