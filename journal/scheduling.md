# Replica choice, shuffles and hedging on 250 machines

All runs are `fleet`, one run each. Healthy minutes of one build differed by up to 2x (p99 436 to 1,200 ms), so small
differences below mean nothing. Each restart of the fleet costs minutes, so several changes usually went in together; where
a gain is not attributed to one change, it was not measured alone.

| Build | p99 at 60/s | First minute | Higher rates, p99 |
|---|---|---|---|
| Baseline, third minute | 1,140 ms | 16.0 s | |
| AOT cache, pre-touched heap (`jvm-options.md`), second minute | 1,418 ms | 4.1 s | |
| Warm-up, 8 MB per shuffle receiver, packed file lists, later hedges, persistent slow flags | 623 ms | 2.9 s | 170/s: 3.4 s; 200/s: 6.8 s |
| Smoothed and stronger load weights, no slow flag for a busy worker | 673 ms | 3.6 s | 200/s: 5.1 s |
| Shuffle receivers drawn by weight | 529 ms | 3.0 s | 120/s: 1.6 s; 160/s: 2.1 s |

## Shuffle width

With 2 MB per receiver, a drill-down had 38 senders and 36 receivers: 1,400 streams, each a frame and an acknowledgement,
for 38 MB. The limit is now 8 MB, and 48 receivers unless memory needs more.

Receivers were first the least loaded workers. Loads are seconds old and the same on every coordinator, so all of them
chose the same workers. They are now drawn at random, weighted by load.

## Slow flags can cause slowness

A coordinator reports a late worker, and all coordinators then avoid it for 30 s. Two things went wrong.

1. One garbage collection made several queries report at once, and sweeps ran on 175 to 225 workers. A flag now needs two
   reports at least 1 s apart.
2. At 170 queries/s, three of the five workers that had most often been the slowest were over 80% *idle* a minute later,
   while others were 60-80% busy. A flag takes all work from an overloaded worker and gives it to the holders of its other
   replicas, which can be flagged in turn. Now only a worker whose load does not explain its lateness is reported.

## Hedging against replica choice alone

One worker's packets are delayed by 3 s, at 60 queries/s. `SET hedging = off` selects the other side, which also sends no
slow reports; it ran for 40 s without writes, and the default for 60 s with them.

| p99, ms | All | Drill-down | Sweep |
|---|---|---|---|
| Replica choice alone | 3,179 | 7,395 | 3,296 |
| **Hedging and slow flags** | 1,280 | 729 | 1,335 |

Without hedging two queries also failed, with errors that fit a delayed coordinator. Choice by latency cannot work alone: a
coordinator runs a sweep every 100 s, so each of 250 learns of the slow worker by waiting for it.

A fixed 300 ms of lateness hedged more than half of the heavy queries on a healthy cluster, at 20 CPU seconds each. The
threshold now grows with the query's estimated work.

## Fewest nodes against most parallelism

`node_opening_micros` is the scan time that another worker must save. Same seed, 30 s each, reads only.

| Setting | Lookup p50 | Dashboard p50 | All, p50 / p99, ms |
|---|---|---|---|
| 0: most parallelism | 18.0 | 39.3 | 32 / 709 |
| 1,000,000: fewest nodes | 18.8 | 41.8 | 35 / 640 |
| 4,000: the default | 31.3 | 58.4 | 53 / 859 |

The default lies between the other two and came out worst, so the noise is larger than the effect. With 3 replicas among
250 workers, two files rarely share a worker, which leaves little to choose. The default stays because on a small cluster
it keeps a small query on the coordinator.

## What bounds the rate

At 170 queries/s the query threads were held for 2,400 s in 40 s, or 60 of 250 cores. Heavy queries, 1% of the traffic, took
55% of that: 15 to 27 s each, or 150 to 270 ns per scanned row. Sweeps and drill-downs took 19% and 18%. On the workers that
we sampled, the JVM used 33-40% of the core, the tunnel and the platform's agents about 20%, and the host stole 8-12%.

The roofline by processor time is the 300 queries/s that the cluster completes in overload. p99 passes 2 s at half of that,
because every wide query waits for its most loaded or slowest machine, and the 1% of heavy queries use up the whole
percentile once they take 2 s. The next thing to try is cheaper heavy queries: their partial aggregation on 200 workers
hardly reduces the rows, so most of them are shuffled.

The first minute is bounded by its first 10 s (p99 4.5 s; then 1.3 s and less). The slowest machine had run three warm-up
statements when its 5 s timeout expired. A longer warm-up was not tried.

## Not built

Merging partial results through a tree. A sweep's results return in the reports that each worker sends anyway. Of a sweep's
165 ms, 63 ms is dispatch and 2 ms follows the slowest worker's end, so a tree has little to gain on this workload.
