# Why single workers' queues jumped while the fleet was half idle

**Problem.** The fleet shed reads at 450 queries/s with 44% of its processor time idle. Averages over a run showed no busy worker,
and earlier guesses (collections, the decay of the load, backup scans) had each explained a part at most.

**Method.** A throwaway patch logged, for each slow attempt, the load that the coordinator had seen for its three slowest workers,
and their arrival, processor and queue times. A sampler read each machine's counters every 2 s. All runs are on one fleet of 250
one-core machines, in the first four minutes after a restart, 40 to 50 s each, once; answers were not checked.

## What the traces showed

| Observation at 300 queries/s | Cause |
|---|---|
| One worker's idle share per 2 s: 25, 5, 80, 62, 64, 44, 40, 48, 43, 0, 25, 83, 78% | Its broadcast load was average, so everybody gave it an average share. It saturated, was avoided for 6 to 8 s, and looked average again |
| When saturated, its query thread had 35% of the core | Messages cost the tunnel, the kernel and the host, and more so on some machines. The timed loop behind `slowness` does not see that |
| 14 sweeps arrived within 1.2 s, needed about 12 ms each, and all ended together 1 s later | Ordering by time used is processor sharing among equal queries: every one waits for the end of the backlog |
| A query with 2 ms of work waited 800 ms | Each of its eight tasks queued anew behind all newer queries |
| At 60 queries/s, the slowest scanner of a sweep was usually its coordinator | Its own scan shared the core with 500 messages |

## Changes

1. **A slow average of the load** (`LoadTrends`, 20 s) carries most of the weight, and the latest load counts only as a backlog.
   A delayed signal with a high gain oscillates; a slow one with a high gain converges on each machine's real capacity.
2. **Narrow queries choose more randomly in a busy cluster.** A wide query divides in proportion to speed, but a narrow one takes the
   best replica however small its lead, and so did all 250 coordinators.
3. **The batch lane:** the shares of large queries run one after another, behind small queries, and cheaper ones may overtake
   for up to 1 s. Small queries keep up to 30 ms of their age between tasks.
4. **Streams and coordination have a price.** A heavy grouping has about 150 senders instead of 225, and the coordinator of a sweep scans nothing.
5. **Backup scans wait longer in a busy cluster instead of costing more.** Their price had switched them off exactly when single
   workers fell a second behind.

| p50 / p99, ms | Before | After |
|---|---|---|
| 300 queries/s, all | 55 / 1,471 | 43 / 439 |
| Its sweeps | 631 / 2,286 | 226 / 496 |
| Its heavy queries | 1,084 / 2,659 | 562 / 1,100 |
| 450 queries/s | 2.4% refused | |
| 550 queries/s | | 57 / 925 |

The five went in together with less inlining in C2 (`jvm-options.md`) and the removal of a `sched_yield` from planning, and the workers
of both runs had mixed JVM options. **Their gains were not measured apart.** The direct evidence for the first two is that the worker
most often behind a slow query fell from 38 of 241 such queries to 16 of 179, and the second from 31 to 6.

## Wrong guess: the budget bounds a burst of backup scans

With the price removed, a step from idle to 720 queries/s started 11,000 backup scans in 2 s, before any load had been broadcast, and the
cluster shed reads for the rest of the run. Each of 250 coordinators had a full bucket. The price now grows with the square of the number
of groups in one attempt, which needs no broadcast: one late worker is a straggler, and twenty are a burst.

## Not built

- A worker that refuses a scan which it cannot start soon. It would still pay for the start message, which is a third of a sweep's cost
  there, and the oscillation was the larger cause.
- Executing before the fence has answered. It would save 2 to 4 ms, but the protocol describes a query's columns before it runs.

## A model of the fleet, and a lower gain

The fleet still refused reads at 1,000 queries/s, and a slice is too narrow to show why. So a throwaway program ran the real planner, `FragmentScheduler`, `RunQueue`, `LoadMeter` and `CongestionMonitor`
for 250 modelled workers in steps of 1 ms. Workers differ in a visible speed and a hidden price of messages; a message costs 0.3 ms at each end and a byte 15 ns. From the second table on, 2% of them run at 60% of their speed at any time.
It has no backup scans, permits, disks or JIT. Each figure is one seed. Its constants were set once, from earlier profiles, and its scale 10 was computed before the fleet's was measured:

| p50 / p99, ms | Model | Fleet |
|---|---|---|
| Scale 1, 600/s | 33 / 500 | 32 / 419 |
| Scale 1, 1,000/s | 47, and 1.1% refused | 48, and 3.9% refused |
| Scale 10, 60/s | 64 / 869 | 67 / 890 |
| Scale 10, 100/s | 128 / 2,746 | 130 / 3,298, and 0.5% refused |

In the model, the workers with the highest mean load were only 40 to 53% busy, against a median of 62%. So the loop still oscillated: a queue length is convex in the utilization, and arrives 2 to 5 s late.

| Scale 1, 1,000/s; one change each | p99 of the answered, ms | Sweeps answered |
|---|--:|--:|
| Before | 1,559 | 89% |
| No smoothing of the load | 2,440 | 73% |
| Receivers by speed instead of its cube | 1,544 | 91% |
| Three times the cost of adding a worker | 1,687 | 96% |
| No weight for the latest load | 1,440 | 92% |
| That, and a trend over 40 s | 917 | 100% |
| That, and a trend of the utilization | 926 | 100% |

| p99, ms; each row adds to the last | Scale 10, 140/s | Scale 10, 150/s | Scale 1, 1,150/s |
|---|--:|--:|--:|
| With [relays](exchange-relays.md) | 5,060 | | |
| **A trend over 40 s, a fifth of the latest load's weight, and log-normal noise** | 3,019 | | |
| **Copies of a routed join's hot file** ([heavy-queries.md](heavy-queries.md)) | 1,833 | | |
| **Overtaking for 5 s** | 1,555 | 2,337 | 2,237 |
| **Loads from 100 up are published four times a second** | | 1,463 | 1,125 |

Utilization would have needed a new figure in the heartbeat, and gained nothing over the slower trend. The faster digests stop above 400 workers: at 1,000 they took 5.2 KB/s per worker, and a test bounds that at 1.5.
The model counts a waiting query at once. The real figure counted it only when it next ran, seconds later in the batch lane, and now includes the current wait.
The fleet confirmed that a higher `node_opening_micros` is no gain: at 16,000, the p99 at 130/s rose from 1.4 to 4.8 s.
