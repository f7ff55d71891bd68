# Resource groups

**Problem.** A role's limit of 2 concurrent queries admitted 500 on 250 coordinators, was not inherited, and nothing bounded time, scans or temporary space.

## Cluster-wide counts

The options were compared by reasoning; only the last was built.

| Option | Objection |
|---|---|
| The catalog or the health service counts | Reads must work without them |
| Each coordinator gets a part of the limit | 8 slots do not divide among 250 |
| Counts in heartbeats | A burst overshoots by the number of coordinators |
| **A worker chosen by rendezvous hashing leases the slots** | One round trip: 0.45 ms on one machine (median 1.34 against 0.89 ms, in the last of three rounds of 2,000 queries) |

The owner stores nothing. Each lease is a long poll of 500 ms that states whether its query runs, so renewals rebuild the count elsewhere. A new owner cannot tell a failover from a first use, so the
coordinators observe the handover: for 1 s after any worker that ranks at or above the owner has changed, they send only running queries. A silent worker is skipped until it answers a probe; a timeout on that would have
stalled the group again and again while the health service is down.

A slot covers a plan, not a statement. Otherwise a statement could hold a slot while it waits for a lock whose holder waits for a slot. Later plans of a statement go first and are never refused.

With both services killed, each of four workers was frozen in turn for 8 s under a limit of 2. No statement failed, at most 2 ran, and the longest gap between two ends was 3.0 s instead of 1.5 s.

## Weights

Using the group as the role in `FairQueue` would have ended fairness among 400 analysts once they share a group for its limits. In `GroupQueue` a query earns its group a slice, and the group's own `FairQueue` chooses who runs.
Use is scaled to the least active weight, since weights of 100 and 300 would otherwise never reach the lead of 100 ms.

Ratios of `cpu_ms` over 21 s, for weights of 3 and 1, on five workers beside ten light roles. The target is 2.55 to 3.45.

| Sessions per group | Six cores, otherwise idle | Four cores, load average 30 to 110 | The same, with decay | The same, with a bounded lag |
|---|---|---|---|---|
| 60 scans of one file | | 3.16 | 3.01 | 3.12 |
| 12 large groupings | 2.46, 2.98, 3.16 | 2.00 | 2.28 | 2.13 |
| 40 scans of 8 million rows | **2.16, 2.31, 2.31** | 2.31 | 2.50, 2.45, 2.44 | 2.18, 2.29 |
| Those scans at weight 3, against scans of one file | | 3.91 | 4.54 | |

**The scans miss the target.** A trace, taken with the decay, showed the heavier group's queue on each worker swinging between 39 queries and none. Equal queries that share a thread end together, and then all wait for the slowest
worker. Nearly half of the lighter group's time was taken while the heavier had nothing to run.

Two corrections charged a group less after such an absence. One scaled the charge by use that decays in 5 s. The other kept a lag of up to 2 s per thread (commit "Let a group make up for time without runnable queries").
In a model with absences of 0.4 s it reached the target, from 1.83; with absences of 2 s the decay gave 2.12. Neither reached it on the cluster, and both let a newcomer starve others for seconds, so neither is kept. The machine
was too busy to rule out a small gain.

The main cause was the replica choice. It divided a scan in inverse proportion to loads that are seconds old, and the workers' queues swung between 0 and 92 tasks. While most workers of a small cluster are congested,
it now takes the fourth root of the load. A group's role with over four waiting queries also runs them oldest first, once each has used 4 ms. Roles without a group keep their order, since that was not measured at scale.

| Ratio of completed scans | Four busy cores, 15 to 30 s | Six quiet cores, 40 s |
|---|---|---|
| Before | 2.47 | |
| Oldest first alone | 2.49, 2.52, 2.02 | |
| The fourth root alone | 3.14, 2.33 | 2.40, 2.68, 2.60 |
| **Both** | 2.83, 3.47 | 2.61, 2.62, 2.64 |
| The eighth root, and oldest first | 3.20 | |

Memory is taken back from the group that holds the most for its weight. Permits and admission order by count per weight, and disks by virtual finish times. These were not measured on a cluster.

## Scanned bytes

The catalog has no column sizes, so the estimate divides a file by the logarithms of distinct counts, with 16 bytes for unique text. For 2 million rows:

| Column | Estimate, MB | Read, MB |
|---|--:|--:|
| Four columns with 8 to a million distinct values | 1.9 to 9.4 | 0.7 to 4.8 |
| MD5 text | 58 | 78 |
| Random `float8` | 9.9 | 25 |
| Consecutive ids | 9.9 | 0.02 |

Column sizes in the write statistics would remove this error.
