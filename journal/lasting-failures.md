# Failures that last

## A rack that loses half of its packets

**Problem.** On the fleet at 65 queries/s and scale 10, p99 was 7.1 s and nine reads of other coordinators failed. The rack's heartbeats still arrive, and each cleared its worker's flag. Its own coordinators
meanwhile reported healthy workers as silent.

**Three tests had missed that.** A slice of 15 workers, two of them lossy, had a p99 of 467 ms. Simulations of 50 workers at 20 queries/s, and of 200 at 50, stayed below 1.5 s, because frequent reports renewed the flags at once.
The fault showed only when the simulation's rate was halved to shorten it.

| Option | Verdict |
|---|---|
| Keep a flag longer each time it recurs | Queries remain the probes, and a worker with frequent collections would stay flagged |
| Raise the limit of a tenth on slow flags | The lossy coordinators' reports would fill it |
| **The health service pings every worker four times a second, from a report until 10 s after the last flag** | No new message, no idle cost, and it shows whose reports to ignore |

`LossyRackTest` with 50 workers, ten of them lossy, over eight seeds of 600 queries:

| | Before | After |
|---|---|---|
| p99 | 0.6 to 3.0 s | 37 to 212 ms |
| Slowest query | 3.0 to 11.2 s | 0.2 to 1.7 s |
| Failed reads of other coordinators | 1 | 0 |

On the fleet, the same fault then had a p99 of 1.03 s, and no read failed on another worker. A third of the queries on the rack's own sessions failed. Those answers were not checked.
If the health service is in the lossy rack, every worker seems late, and it flags none.

## The other failures

One run each of `d4c8738c`, on a slice at scale 1 and 60 queries/s, with C1 code on eight shared cores. A tenth of the answers was checked. None was wrong, and no read failed on another worker.

| Fault | Workers | p99, ms | Slowest, ms |
|---|--:|--:|--:|
| A worker is lost every 20 s, and one has a slow disk | 12 | 267 | 2,305 |
| A rolling upgrade from `6e1d1183` | 10 | 695 | 1,358 |

**Slow disks are not tested by that,** since a slice reads from the page cache.
