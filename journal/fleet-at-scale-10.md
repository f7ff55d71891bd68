# Scale 10 on 250 machines

**Questions that one machine leaves open.** A [slice](slices.md) has 15 peers per worker, equal processors and no disk reads, and no latency of it has been compared
with the fleet's on equal code.

1. At which rate does the fleet hold a p99 of 2 s at scale 10, after the changes of [heavy-queries.md](heavy-queries.md)?
2. Where does a worker's processor time go at a width of 250, and which waits make the slowest queries slow?
3. What do fewer streams per shuffle gain? A slice has 240 of them, and the fleet 55,000.

Each depends on the width, so a smaller fleet does not answer them.

**Set-up.** 250 workers with one core and 4 GiB in ten racks, TLS, default settings, `query_cache = off`, and `--skip-old-days`, which omits the half of the
rows that the five classes never read. A rehearsal on nine machines tested the scripts. Generating took 67 to 134 s, and importing 522 s. The fleet cost 249 core-hours in 55 minutes.
All builds ran on the same machines and data, in the order below, with a kill and restart of all nodes between them. Each row is one run of 60 to 100 s.

**Answers.** A random tenth of five runs was checked afterwards: 130/s, the third build's 60/s and 100/s, and its two fault runs. With 2% of the first run, that is 3,768 answers, and none was wrong.
The other runs are unchecked. The checker computes heavy queries on one thread, so a tenth of a run took up to 45 minutes.

## Rates

| Build | Queries/s | p50 / p99, ms | Heavy p50 / maximum, s | Failed |
|---|--:|---|---|--:|
| `8ca47b46`: [heavy-queries.md](heavy-queries.md) and the new aggregation | 60 | 67 / 890 | 1.3 / 3.9 | 0 |
| | 100 | 130 / 3,298 | 3.5 / - | 44 |
| | 150 | 191 / - | 10.7 / - | 253 |
| `66db1e0a`: relays, damped load feedback, cheaper queries overtake | 100 | 95 / 1,328 | 2.5 / 6.5 | 0 |
| | 130 | 106 / 1,430 | 3.7 / 7.9 | 0 |
| The same with `node_opening_micros = 16000` | 130 | 191 / 4,817 | 10.5 / 17.7 | 0 |
| `50d592f4`: aligned full collections, shedding by queueing delay | 60 | 58 / 942 | 1.4 / 3.5 | 0 |
| | 100 | 83 / 1,326 | 2.4 / 5.1 | 0 |
| | 150 | 122 / 2,181 | 7.2 / 13.1 | 0 |
| | 300 | 143 / - | - | 1,033 |

Heavy queries are 1% of the traffic, so p99 lies at the border between them and the rest, and depends on how many a run draws: 0.76% at 150/s on the last build, which flatters that row.
The changes of one build were not timed apart. The third build lowered the dashboards' p99 at 100/s from 739 to 571 ms, and left the overall p99 alone.

**Wrong guesses.** Opening fewer workers per query was meant to save messages. It raised the packets from 747 to 891 a second and worker, and Heavy queued for 4.8 s; the cause was not isolated.
`MaxTenuringThreshold=15` on every second worker changed nothing: 630 against 657 full collections of 277 ms, and young pauses of 10.4 ms on both.

## Where a core goes

Means over the workers, in percent of the core, over 35 to 40 s.

| | `8ca47b46`, 60/s | 100/s | `66db1e0a`, 130/s | `50d592f4`, 150/s | Its first 30 s, 60/s |
|---|--:|--:|--:|--:|--:|
| Query threads | 14.1 | 24.1 | 30.1 | 34.0 | 27.7 |
| Data and control loops | 2.9 | 4.6 | 4.7 | 6.2 | 4.7 |
| Compilers | 2.7 | 3.6 | 4.2 | 5.9 | 27.9 |
| Collector | 0.6 | 1.7 | 1.8 | 3.2 | 0.8 |
| Virtual threads | 2.2 | 2.8 | 1.5 | 2.5 | 1.1 |
| The whole JVM | 23.4 | 38.2 | 43.8 | 53.8 | 64.5 |
| Stolen | 5.0 | 8.6 | 7.7 | 9.9 | 8.3 |
| Idle | 58.6 | 34.4 | 31.0 | 16.7 | 13.4 |
| Packets sent a second | 538 | 911 | 747 | 842 | 446 |

The remaining 13 to 20% are the tunnel and the virtual machine's own processes. Disks read 1 to 3.4 MB/s, and 8.8 after a restart.

- The query threads need 570 ms for the mean query. If the idle time could be used, and everything else grew in proportion, the fleet would serve 180 queries/s.
  So 300 need cheaper operators, and no change of the scheduler can give them. Heavy takes 22 s of processor time at the median.
- Of the query threads' time, scans take 41%, partial aggregation 26% and partitioning for shuffles 10%.
- `HeapGrowthLimiter` ran 486 full collections of 342 ms in about three minutes, so some worker was nearly always paused. They now start at the same instants.
- `CompactionPlanner.planEarlyMerges` looked up each of the 12,000 tables in the previous snapshot, which took 3.7% of the JVM's time at 60/s. It now walks both snapshots in step, which is still linear.

## Faults and overload

Figures are for the sessions of unaffected workers.

| Fault | Build | Queries/s | p99 / maximum, s | Failed reads |
|---|---|--:|---|--:|
| A worker is killed and returns empty after 30 s; another is cut off for 35 s | `50d592f4` | 70 | 0.80 / 2.8 | 0 |
| One rack loses half of the packets that it sends | `66db1e0a` | 65 | 7.1 / - | 9 |
| The same, with the health service of `a7aef588`, which keeps such workers flagged; one machine was lost before | `50d592f4` | 65 | 1.03 / 7.6 | 0 |

Sessions on the lossy rack itself lost 75 of their 237 queries. At 300 queries/s, all lookups and 99.7% of the dashboards were answered, with a p99 of 0.5 and 1.5 s.
Drill-downs kept 39 answers a second, sweeps 4.1 and Heavy 1.0, against 19.5, 4.8 and 1.3 at 130/s.

## Left open

- The first 10 s after a start have a p99 of 10 to 12 s. At 100/s the backlog lasted 70 s.
- Writes are slow under load: a partition's load takes 0.5 to 1 s, and `INSERT ... SELECT` 2 to 4 s. The driver's loader so completed only 0.7 to 1.3 of its 2 loads a second from 100/s on.
- Scale 1, the live mix, indexes, rollups, slow disks and a rolling upgrade were not run. A run of tracking lookups failed to start, because the driver needs every URL to answer.
- The AOT training failed on 4 of 254 machines. In the one log that we read, the machine had paused for 4.5 s and the catalog lost its leader. Those workers ran the first build without the cache.
