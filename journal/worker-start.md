# A starting worker connects before it gets work

**Problem.** A rolling upgrade of 250 one-core workers had a p99 of 7.3 s, and 19 reads failed on other workers ([fleet-peak-rate.md](fleet-peak-rate.md)). The one error that we read was a handshake timeout of 7 s.

A worker that joins 249 peers does about 1,000 TLS handshakes: two lanes, in both directions. It opened 320 control connections a second however few had completed, its warm-up rounds continued beside them,
and it accepted clients at once. Its peers only made it up to 100 times less attractive. These causes are from the code; we have no profile of a starting worker.

| Option | Verdict |
|---|---|
| A longer handshake timeout, or a retry after a second silent connection | Either can exceed the 15 s within which a query on a frozen peer must end |
| A flag in the health service's record | A service of the previous release would have to clear it |
| **A flag in `PeerHello`, which peers treat as the slow flag** | Needs no service. Scans, shuffles, new replicas and fence delegates already avoid slow workers. An older peer ignores it |
| **At most 32 peers at once, each until its data lane answers or for 3 s** | Bounds the outbound handshakes in the queue. A frozen peer delays the start by 3 s |
| **The warm-up pauses meanwhile, and clients are accepted afterwards** | `/health` then also means that the worker is connected |
| TLS session resumption, or one connection for both directions | Not built. A handshake costs what it did |

**Stopping.** A draining worker exited at its first moment without fragments after 300 ms. It now also waits until no start message has arrived for 300 ms. A failure of a draining worker no longer counts toward `max_query_attempts`.

`RestartingWorkersTest` simulates the flag and the retries. The simulation charges no processor time for handshakes, so it does not show the gain, and no change was timed by itself.
