# Delegates for the visibility fence

**Problem.** Every query polled all five witnesses. On 250 one-core workers at scale 1 and 1,200 queries/s, `9fe01f71`, the five workers with the least idle time each sent about 1,000 more packets a second than the others.
The one that the refusals named most was a witness. Every wide query waits for them.

| % of the core | Median worker | Those five |
|---|--:|--:|
| Idle | 16 | 1 to 6 |
| Query thread | 34 | 11 to 17 |
| Control loop | 2.8 | 6 to 8 |
| Stolen by the host | 9.5 | 19 to 26 |
| Packets sent a second | 1,420 | 2,330 to 2,450 |

| Option | Verdict |
|---|---|
| Poll three of five | Saves 40%, and the load still grows with the rate. Not built |
| Longer batches on each coordinator | A coordinator has only five queries a second |
| Leases, which a commit revokes or waits out | No polls, but one silent worker would delay every commit, and correctness would depend on clocks. Not built |
| More witnesses | A read quorum is still half of them |
| **Six delegates, each with one round per 30 ms** | The witnesses get at most 200 delegated rounds a second, at any rate |

A delegate answers with the position of a snapshot that passed the fence after the request arrived. A state that contains this position has every earlier acknowledged commit, whichever
worker supplied it. The coordinator checks stability itself, as before. After an error, such as that of an older release, or after 150 ms, it polls the witnesses.

Delegation costs a second round trip and up to 30 ms, so only a busy cluster of at least 32 workers uses it. A witness that gets over 400 polls a second and processor says so in its replies,
and a delegate does until the cluster's rate is below half of that. **A first version** let each coordinator take its own arrivals as a sample of the cluster's. One fast session then looked like
a busy cluster, and large machines delegated without need.

## The interval follows the processors

On 250 workers with four cores, the fence took 23 ms in the live mix, of which 15 ms was the wait for the next round. Delegation began at a rate per processor, but the interval was that of one processor. It is now 30 ms divided by the processors. No rule of the fence changes.

| Interval on four processors | Mean fence at 6,000 reads/s, in simulated time with round trips of about 2 ms | Polls a second per witness |
|---|--:|--:|
| 30 ms | 19.4 ms | 200 |
| **7.5 ms** | 7.9 ms | 800 |
| 5 ms | 6.9 ms | 1,200, which exceeded the test's bound of a quarter of the reads |

Polling three of the five witnesses would allow 5 ms, but needs a timer for a silent one. It was not built. The fleet's round trip is 3 ms, so we expect about 11 ms there; that was not measured.
