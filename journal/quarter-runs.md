# Runs on 64 machines

## The three scheduling changes and the first kernels

**Questions that one machine cannot answer.** Hot-file copies apply from 16 workers and shedding from 40, and 32 cores hold six workers of four.

1. Does the backlog of heavy queries at 600 queries/s disappear with admission by memory, on machines of unequal speed?
2. What is the highest rate now, and what do the machines do at that rate?
3. Do backup scans without a price shorten the tail at 60 queries/s, and does repeated work stay small?

`quarter` is the smallest configuration with 40 workers or more that has a fleet worker's rows. A rehearsal on eight machines comes first.

**Set-up.** 64 virtual machines with four AMD EPYC cores and 16 GiB, TLS, default settings, `query_cache = off`, loads and ALTERs, no old days and no cold tables. The services and the driver had their own machines.
The network is tunnelled and uses the machines' cores, with a round trip of at least 2 ms. Stolen time was 5 to 9% in the mean, and up to 57% on single machines. Rates are those of the fleet:
lookups are scaled to the worker count, so "600" sends 420 queries a second, and heavy queries are 1.4% of them. **The p99 of all queries is therefore a heavy query here, and is not comparable with the fleet's.**
"New" is `e5d70949`, which has neither plan templates, the new warm-up, nor the backoff of permits. Each row is one run of 60 s, or of 40 s at 60/s. The runs took 176 core-hours.
A random 1% of the answers of the new build at 600/s and 1,200/s were checked: 883, and none was wrong. The other runs had at most 13 checked each.

### Rates

Each build ran its rows in this order after one start, so the later rows are warmer. p50 / p99 in ms.

| Build, rate | All | Lookup | Dashboard | Drill-down | Sweep | Heavy | Failed | Idle, % |
|---|---|---|---|---|---|---|--:|--:|
| `a268d96c`, 60 | 41 / 306 | 19 / 95 | 37 / 155 | 60 / 203 | 69 / 251 | 298 / 558 | 0 | 85 |
| New, 60 | 44 / 384 | 21 / 116 | 40 / 179 | 63 / 341 | 66 / 265 | 358 / 1,190 | 0 | 83 |
| `a268d96c`, 600 | 66 / 4,002 | 26 / 153 | 59 / 254 | 110 / 688 | 158 / 545 | 6,373 / 12,007 | 0 | 31 |
| New, 600 | 47 / **574** | 19 / 200 | 42 / 329 | 78 / 555 | 77 / 514 | 589 / 5,074 | 0 | 39 |
| `a268d96c`, 900 | 51 / 997 | 20 / 118 | 45 / 204 | 85 / 369 | 120 / 379 | 1,275 / 3,757 | 0 | 20 |
| `a268d96c`, 1,200, after a restart and a minute at 600 | 61 / 25,686 | 23 / 125 | 54 / 246 | 114 / 703 | 212 / 794 | 26,337 / - | 144 | 15 |
| New, 1,200 | 84 / 7,765 | 32 / 212 | 72 / 352 | 184 / 1,125 | 293 / 5,860 | 8,753 / 14,363 | 0 | **7** |
| New, 1,800 | 137 / - | 43 / - | 105 / - | 399 / - | 826 / - | - | 18% | 8 |
| New, 1,000, directly after that, with a profiler on eight workers | 94 / 3,160 | 32 / 232 | 79 / 369 | 192 / 791 | 240 / 668 | 3,776 / 7,869 | 0 | 12 |

**No run above 60/s kept the p99 of heavy queries under 2 s, and the highest rate is not shown to have risen:** 0.6 did better at 900 than the new build at 1,000. The new build did not run at 900.
At 1,800, shedding refused lookups too, as "exceeds its share", although all analysts have one role. At least 124 heavy queries ended with a closed connection, probably by the driver's timeout.

### Each scheduling change, in the first minute at 600/s

Traffic starts when all workers serve. The changes were added to `a268d96c` one after another, since the third needs the first. Rows are in the order of their runs.

| Build | All | Dashboard | Drill-down | Sweep | Heavy | Collector, % of the cores |
|---|---|---|---|---|---|--:|
| `a268d96c` | 64 / 9,423 | 56 / 347 | 117 / 1,443 | 170 / 8,722 | 10,437 / 13,543 | 1.5 |
| Hot-file copies | 59 / 2,895 | 53 / 313 | 105 / 1,026 | 160 / 1,362 | 4,789 / 9,689 | 1.4 |
| And admission by memory | 74 / 1,529 | 65 / 455 | 126 / 1,946 | 169 / 1,429 | 1,283 / 11,541 | 3.1 |
| And backup scans by one rule | 73 / 1,975 | 65 / 420 | 138 / 1,833 | 163 / 1,433 | 2,395 / 12,083 | 3.2 |
| New | 73 / 3,232 | 66 / 661 | 138 / 3,454 | 166 / 3,770 | 1,952 / 19,697 | 3.0 |
| `a268d96c` | 61 / 4,419 | 53 / 357 | 111 / 1,367 | 165 / 2,111 | 6,958 / 10,989 | 1.3 |
| New | 62 / 1,499 | 55 / 407 | 110 / 1,368 | 127 / 1,397 | 1,787 / 17,014 | 2.9 |

Equal builds differ by a factor of two in p99, so only these differences count:

- **Admission by memory** cuts the median heavy query from 5 to 10 s to about 2 s. It doubles the collector's time, and raises the other classes' tails. The slowest heavy queries got slower in the new build: nothing finishes the oldest first across workers.
- Hot-file copies probably help. **Backup scans show no gain** here or at 60/s, and the query threads took 4% more.
- In the first minute, a query costs the JVMs as much as before (329 and 341 against 327 and 335 ms). The query threads save 10%, and the collector and C1 take that back. In the warm runs at 600/s it was 261 against 315 ms.

### Where the time goes

The new build, in ms, as medians of 30 to 100 profiles from the end of each run. A triple is when half, 90% and all of a query's workers had ended their scans.
The limit is two round trips, half of one more for a shuffle, and under 2 ms of the least work on 256 cores.

| | Lookup | Dashboard | Drill-down | Sweep | Heavy |
|---|---|---|---|---|---|
| Limit | 4 | 4 | 5 | 4 | 7 |
| **60/s:** latency; workers; processor time | 19; 2; 1.7 | 52; 15; 50 | 65; 29; 142 | 66; 64; 843 | 358; 63; 8,501 |
| Planning; fence | 1.4; 2.2 | 4.0; 0.8 | 4.1; 0.6 | 2.5; 1.8 | 5.4; 0 |
| Scans | 5, 6, 6 | 15, 23, 33 | 17, 28, 42 | 15, 29, **65** | 114, 166, **304** |
| Until the 90%, % not started, computing, waiting, done | 43, 6, 34, 18 | 32, 7, 22, 39 | 26, 9, 19, 45 | 42, 17, 2, 39 | 6, 30, 48, 16 |
| **600/s:** latency; processor time | 18; 1.2 | 38; 41 | 67; 96 | 62; 666 | 375; 6,899 |
| Scans | 4, 7, 7 | 9, 17, 25 | 17, 31, 41 | 14, 23, **51** | 101, 172, **314** |
| Until the 90% | 45, 4, 35, 16 | 25, 9, 19, 47 | 21, 8, 22, 49 | 41, 19, 2, 37 | 5, 27, 50, 18 |
| **1,200/s:** latency; of it queued for memory | 32; 0 | 85; 0 | 246; 0 | 317; 0 | 12,052; 6,731 |
| Scans | 7, 12, 12 | 15, 40, 58 | 48, 113, 187 | 29, 96, 267 | 1,230, 3,422, 5,017 |
| Until the 90% | 36, 2, 34, 28 | 20, 3, 24, 52 | 8, 2, 31, 59 | 13, 8, 15, 63 | 1, 2, 78, 19 |

At 60/s the last worker of a sweep started 24 ms after the median one, and waited 17 ms longer. In 0.6 it had worked 71 ms longer, though those times included pauses.
At 1,200/s the last workers only waited longer: 248 ms for a sweep and 3 s for a heavy query.

| % of the workers' cores | Query threads | Event loops | Collector | Rest of the JVM | Kernel and tunnel | Stolen | Idle |
|---|--:|--:|--:|--:|--:|--:|--:|
| `a268d96c`, 600/s | 40 | 4.3 | 1.2 | 6.2 | 8.6 | 9.1 | 31 |
| New, 600/s | 32 | 4.1 | 1.3 | 5.1 | 8.5 | 9.4 | 39 |
| `a268d96c`, 1,200/s | 54 | 5.6 | 1.5 | 6.1 | 12 | 7.0 | 15 |
| New, 1,200/s | 53 | 7.3 | 3.2 | 6.8 | 15 | 8.4 | 7 |

The query threads' profile at 1,000/s is flat, by the innermost class of the product: SIMD loops 9.7%, reads and opens 8.8, dense states 4.7, distinct bitmaps 3.6, array group index 3.4, exact sums 3.2,
integer blocks of the exchange 5.7 (written and read), key bitmaps 2.2, dictionary groups 2.1. Nothing else has over 2%.

### What stands in the way

1. **At 1,200/s the machines are busy,** no longer waiting for permits. The kernels saved 10 to 20% of the query threads' time, of the 55% that the goal needs. The narrow scan and cheaper partial states remain.
2. **Heavy queries probably share the processors instead of finishing in order.** That would hold their memory, cost collections, and make later ones queue. The deadline in `QueryOrder` is the untried remedy.
3. **Half of a wide query still passes between the 90% and the last worker.** Backup scans did not change that, and cannot move a scan that feeds a shuffle.
4. **The first minute** has a p99 three to six times that of a later one.

From the request for machines to the first query took about 5 minutes. The import of the seven tables took 23 s with `a268d96c` and 62 s with the new build, once each; the cause is unknown.
