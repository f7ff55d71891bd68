# rpc-561: imports failed on a slow worker that was alive

**Symptom.** "no response for 7000 ms to the handshake", from a cold worker on a slow machine that kept sending heartbeats.

**Cause and fix.** See [slow-handshakes.md](../slow-handshakes.md).

**Test.** `SlowHandshakeTest` and `HandshakeLimiterTest`.
