# Where a query's time goes

**This is not the full size.** No fleet of 250 machines was available. It is a [slice](slices.md): 24 workers with one processor each and 24/250 of the rows, on one virtual machine with 32 AMD EPYC cores that ran nothing else.
It has no cold tables, its network cost is emulated, and its files are in memory. Rates are those of the whole fleet; the slice receives 64% as many queries, since it gets only its share of the lookups. Each figure is from one run of 032e63eb.

```sh
S="bin/benchmark freight slice --workers 24 --skip-old-days --free-compilers --phases --seed 7"
$S --dir DISK --scale 1 --rate 600 --warmup-seconds 30 --seconds 120 --later-rates 60,1400 --check-share 0.03
$S --dir TMPFS --scale 10 --sessions 1000 --rate 60 --warmup-seconds 40 --seconds 60 --later-rates 150,300 --check-share 0.01
```

5,069 sampled answers were checked, and none was wrong.

## The main job: scale 1 at 60 queries/s

All 4,545 queries had a p50 of 12.8 ms and a p99 of 74 ms, and none failed. Times are in ms. Below the first row, each is the median over the last 2,400 queries. A triple is when half, 90% and all of the query's workers were done, counted from the dispatch.

| | Lookup | Dashboard | Drill-down | Sweep | Heavy | Slowest 1% |
|---|---|---|---|---|---|---|
| **Latency, p50 / p99** | 7.1 / 33 | 11.9 / 48 | 14.3 / 54 | 23.5 / 106 | 57 / 147 | 98 |
| **Limit of the hardware** | 0.4 | 0.4 | 0.4 | 0.5 | 1.0 | 0.4 |
| Today's processor time, spread evenly | 0.6 | 1.7 | 1.6 | 4.3 | 11.8 | 5.8 |
| Queries in the sample | 132 | 1,519 | 544 | 165 | 40 | 24 |
| Workers; MB scanned | 2; 0.06 | 2; 0.5 | 5; 0.6 | 24; 14 | 24; 46 | 23; 4.8 |
| Outside the statement: driver, protocol | 2.2 | 2.7 | 2.4 | 3.0 | 4.0 | 6.2 |
| Planning; wait for the fence | 1.2; 1.2 | 1.9; 1.2 | 2.1; 1.2 | 1.7; 1.2 | 1.7; 1.1 | 2.2; 1.1 |
| Phase 1: start | 0.4, 1.4, 1.4 | 1.1, 2.0, 2.0 | 1.7, 2.6, 2.6 | 5.4, 9.1, 11 | 4.6, 10, 14 | 5.6, 14, 15 |
| Phase 2: scans, with their joins | 2.0, 2.2, 2.2 | 3.6, 4.8, 4.8 | 4.3, 7.4, 7.4 | 11, 15, 17 | 25, 36, 43 | 26, 71, 77 |
| Phase 3: receivers of a shuffle, if any | | | 9.8, 9.8, 9.8 | | 47, 60, 60 | 60, 87, 87 |
| Phase 4: result on the coordinator | 2.5 | 5.4 | 8.2 | 18 | 51 | 83 |
| Long tail of the scans | 0 | 0 | 0 | 2.6 | 6.5 | 6.4 |
| Until 90% were done, % of the workers' time: computing | 10 | 17 | 12 | 26 | 27 | 20 |
| waiting for the start | 34 | 25 | 20 | 37 | 11 | 15 |
| waiting for the processor or for another worker | 37 | 39 | 32 | 9 | 29 | 29 |
| already done | 18 | 19 | 35 | 28 | 33 | 37 |
| The last scan beside the median one, mean: later start | 0.3 | 0.4 | 0.5 | 3.0 | 3.1 | 0.8 |
| more work | 0.1 | 0.5 | 1.2 | 3.3 | **12** | 13 |
| more waiting | 0.3 | **1.1** | **3.7** | 3.5 | 5.4 | **46** |

- **The limit** is the time to copy the scanned bytes out of the page cache, at the 3.1 GB/s that `dd` reached on one core, divided among the query's workers. It adds ten socket calls of 35 µs: two for the client, and four each for the fence and for a start and its result. It counts no decoding, hashing or shuffle, so no engine could reach it.
- With fewer than ten workers, the 90% is the last one, so narrow queries have no tail by this definition. Phase 3 has only the queries with such a phase, so it can exceed phase 4.
- "Computing" is the elapsed time of operators on a query thread. The profiles do not tell a wait for the processor from one for rows or credit, and have sending and disk reads only per machine, below.
- No worker was last in more than 12% of a class, or in more than 5 of the slowest 24, and there was no fault. So the last one had more rows or waited, and was not a slower machine.

## More load and more data

The shares are of a worker's processor, from `/proc`. Sending includes receiving and the emulated charge, and is the time of the two event loops. The compilers ran on other processors.

| Scale, queries/s | p50 / p99, ms | Failed | Query threads | Sending | Sessions | Disk wait | Stolen | Idle |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1, 60 | 13 / 74 | 0 | 2.5% | 2.5% | 0.7% | 0.1% | 1% | 92% |
| 1, 600, from a cold start | 43 / 13,657 | 5 of 57,598 | 29% | 19% | 8% | 0% | 10% | 31% |
| 1, 1,400 | 18,049 / infinite | 7,706 of 107,296 | 45% | 28% | 13% | 0% | 7% | 2% |
| 10, 60 | 33 / 353 | 0 | 17% | 8% | 1% | 0% | 2% | 71% |
| 10, 150 | 45 / 539 | 0 | 36% | 15% | 2% | 0% | 5% | 40% |
| 10, 300 | 92 / 12,721 | 0 | 60% | 27% | 5% | 0% | 3% | 1% |

| Case | Scans: half, 90%, all, ms | Why the last was last |
|---|---|---|
| Heavy at scale 10, 60/s: 338 ms, against a limit of 5.5 and 103 ms of evenly spread work | 213, 269, 306 | 47 ms more work, 32 ms more waiting. Workers computed for 34% of the time, and waited for 54% |
| Heavy at scale 10, 150/s: 808 ms | 357, 608, 801 | 363 ms more waiting, 42 ms more work |
| Heavy at scale 10, 300/s: 17 s | 1,330, 1,614, 1,703 | 12 s in the admission queue come before these. Dashboards keep a p99 of 307 ms |
| Sweep at scale 1, 1,400/s: 2.6 s on the server | 270, 1,254, 2,522 | **One worker was last in 118 of 131**, by 2.3 s of waiting and no extra work. Its stolen time was not recorded |

## What stands in the way

No class is within twice the limit: they take 20 to 60 times as long, and 5 to 12 times their own evenly spread work. Nothing was optimized for this page.

1. **At the brief's rate, the machines wait.** They are 92% idle. Half of a dashboard's 12 ms passes outside its execution, and a sweep's last worker starts after 11 of its 18 ms. That is a matter of coordination, not of operators.
2. **A cold cluster cannot take a high rate.** At 600 queries/s it answered 61, 210 and 304 a second in its first three periods of 10 s, of 385 offered. The backlog lasted 80 s, and afterwards the p99 per 10 s was 100 to 440 ms.
   Three queries got no session within 30 s. Two lost their connection, probably to the driver's timeout of 30 s; that was not confirmed.
3. **At saturation, 41% of a processor goes to the event loops and sessions,** at scale 1. The slice answers 630 to 780 queries a second, or about 1,000 to 1,200 of the fleet's. One backlogged worker then holds up nearly every sweep, although its files have other replicas.
4. **At scale 10 the processors are busy.** A heavy query has 2.5 s of work, and heavy queries queue from somewhere between 150 and 300 queries/s on.

A slice overcharges coordination and has narrow queries, so the first and third points need the fleet before they guide a redesign.
