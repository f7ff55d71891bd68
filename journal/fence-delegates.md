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

Delegation costs a second round trip and up to 30 ms, so only a busy cluster should use it. No worker knows the cluster's rate, but its own arrivals are a sample of it: a request is delegated if
it follows the last one within N/400 s, among N workers. With Poisson arrivals at a total rate R, that leaves R·exp(-R/400) direct rounds a second, at most 147. Clusters below 32 workers never delegate.
