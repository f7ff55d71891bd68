# Cold start and idle cost

## Problem

Each of 250 coordinators plans one query every few seconds, so most code runs cold. In a fresh worker the first
one-partition aggregate took 729 ms, and a warm one takes a few milliseconds.

All figures are from a four-worker cluster with the demo's tables, on a shared 32-core machine at a load average of 240 to
670. Times are therefore high and noisy; memory is not affected.

## The AOT cache

`bin/aot-cache` runs all roles in one JVM with `-XX:AOTCacheOutput`, so one cache of about 97 MB serves every process.
One run each, without a warm-up:

| | First lookup | Next two queries, with joins | Worker CPU until idle | Private memory |
|---|---|---|---|---|
| No cache | 729 ms | 775, 866 ms | 3.1 s | 100 MB |
| Cache, relocated (the JDK's default) | 130 ms | 309, 312 ms | 2.1 s | 143 MB |
| Cache, `-XX:ArchiveRelocationMode=0` | 140 ms | 283, 374 ms | 2.3 s | 104 MB |

By default the JVM maps the cache at a random address and patches it, which makes 40 MB more of it private in each process:
10 GB for 250 workers. Even without relocation 39 MB of it is dirty, because all cached classes are loaded at start. A cache
per role would shrink that; it was not tried.

The cache is valid only for the exact JDK and jar times, so it is recorded on the target machine and not shipped.

## The warm-up

With the cache, the first query still took over 100 ms. The likely rest is class initialisation and the `invokedynamic` sites
that the cache does not link, such as pattern switches and record methods; this was not profiled.

| Option | Why not, or why |
|---|---|
| Queries on `generate_series` | They reach neither the Parquet reader nor remote starts |
| Queries on real tables | A new cluster has none, and they would appear in history and metrics |
| Two private workers in the process, with metadata in memory | Chosen: the real coordinator, transport, executor, writer and reader run, and no other node is needed |

Workers with one processor, 15 statements per round on a 2,000-row table:

| Rounds | Warm-up time | First lookup | Next two queries | Worker CPU until idle | Private memory |
|---|---|---|---|---|---|
| 0 (two runs) | | 273, 145 ms | 377, 411; 357, 223 ms | 2.2 s | 95 MB |
| 1 (two runs) | 1.0, 0.8 s | 19, 21 ms | 134, 170; 111, 117 ms | 4.7, 5.1 s | 118, 121 MB |
| 5 | 2.1 s | 19 ms | 58, 98 ms | 8.7 s | 138 MB |

The first round removes the linking cost. Further rounds only feed the JIT, at about 1 s of CPU each, so the launcher, whose
workers share one machine, uses one.

## Idle wake-ups

An idle worker woke 10 times a second on its control loop and 5 times in JVM service threads. The silence timer now ticks
twice a second instead of four times, and `bin/jvm.options` lengthens the two JVM intervals.

## Starting 250 workers at once

It took 58 s at a load average above 100. The workers waited for the catalog replicas, which lost leadership three times in that run, and
each worker's warm-up competed with 249 others within its 5 s timeout. Starting the workers in waves should fix both; it was not tried.

## Idle processor time with 2 million partitions

A few of 250 idle workers used 6.6% of a core. Restarting two with an early scrub showed why; each held 24,000 small files.

| CPU in 5 s | |
|---|---|
| Idle | 10 to 30 ms |
| With an inventory, which ran unpaced at start, 20 s later and twice every 15 minutes | 490 to 530 ms |
| During the scrub | 290 to 310 ms |

The scrub was throttled to 128 files a second, with one sleep and two thread wake-ups for each. The throttle now sleeps in
steps of 250 ms, and the inventory shares it. Missing files are still found at once, from the directory listing in memory.
Listing a table's manifests no longer decodes its definition. Under writes, each new replica set also caused a pass over all
manifests, 2.6% of a worker's CPU in the freight workload; only sets that existed before need it.

## A restart with 2 million partitions

From the start of the process to the first answer took 2.1 to 2.5 s at a load average of 29: about 0.55 s for the JVM to link
the 12,000 cached classes, 0.45 s to load the metadata and replay its log, and 0.75 s for one round of the warm-up.
`-XX:-AOTReplayTraining` saved 0.3 s of CPU and no time. `start-node` adds its own JVM, about 0.8 s with the cache and no
faster without it. The 13 s measured earlier with both services down did not recur; the machine's load was then 200.

## A warm-up that reaches the kernels

The first 15 s had become slower than in `6e1d1183`. A log of class loading showed that routed joins, rank filters and the new top group filter were in neither the AOT cache nor the warm-up, whose tables are too small for them.
The warm-up also repeated the same queries with the query cache on. Now three rounds in four bypass the cache, two force distributed plans, and from the ninth the table has 120,000 more rows in random order. The training run uses the same settings.

The first 20 s of a slice of three workers at scale 10 and 70 queries/s, after all 40 rounds. The builds ran side by side on a machine with a load average of 30 to 95, and the second also had a few minutes of unrelated commits.

| | Before | After |
|---|---|---|
| p99, ms | 1,472, 659, 947, 1,906, 3,244, 1,601 | 208, 233, 1,825, 310, 352, 271 |
| Query thread, % | 20, 14, 15, 19, 22, 19 | 11, 12, 21, 14, 16, 15 |
| Duration of the rounds, s, in the first four runs | 5 to 11 | 20 to 30 |

**With one round, as in a local cluster, one pair of runs showed no gain:** 427 against 439 ms. So the regression of `baseline` is neither explained nor shown to be fixed. A worker that gets queries at once, as in a rolling restart, also stops before the large rounds.
C2 still takes 30 to 54% of the processor in those 20 s.

[The first minute after a restart](restart-ramp.md) continues this entry.
