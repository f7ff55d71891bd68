# The first minute after a restart

**Problem.** In seconds 5 to 10 after a restart, a saturated worker with one processor answered 12% of its steady rate. `perf` put 71% of C1's time in
`CompilationPolicy::select_task`, which scans the whole queue for each method. The warm-up also missed the protocol, and ended at the first traffic.
The target is 75% of the steady rate in those seconds without a later start, and C2's code on a worker that is mostly idle.

**Method.** `bin/benchmark restart` restarts pinned workers with TLS, saturates them with lookups and small aggregates, and checks every answer. All tables are from a quiet
machine with 32 processors, on which the variants ran side by side, three times. Its speed drifted by a third between rounds, so compare the same position in each cell.

## What was built

- `BlockingCompilation` makes callers wait for C1 from the start of the daemon until the worker is warm. The directive names only C1, so the `CompileCommand` lines of the SIMD kernels still apply.
- `PrivateCluster` has SQL ports, and the warm-up uses pgjdbc in both protocols.
- The large rounds have a dense grouping and a packed join, and steady work still ends them. Then come 19,500 small queries, which pause until the worker has had no query for 200 ms.
- The training has the same statements, and TLS.

## First experiment: the warm-up and the training

Two workers with four processors each. Answers/s; the steady rate was 3,400 to 4,600. The start took 7.0 to 7.6 s without blocking, and 7.6 to 8.7 s with it, of which adding the directive took 63 to 97 ms.

| Seconds | 0-5 | 5-10 | 10-15 | 20-25 | 30-35 | 55-60 | 5-10, % of steady | C1, s |
|---|---|---|---|---|---|---|---|---|
| `a268d96c` | 683, 1762, 2104 | 1179, 1982, 2697 | 1431, 2209, 2689 | 2056, 2919, 3285 | 2905, 3781, 4168 | 3364, 3612, 4001 | 34, 55, 65 | 20, 8, 8 |
| Warm-up through the protocol | 1211, 1765, 2201 | 1787, 2040, 2652 | 1943, 2168, 2760 | 2128, 2374, 3272 | 3184, 3261, 4326 | 3769, 3992, 4283 | 47, 50, 61 | 10, 8, 8 |
| The same, and blocking C1 | 1096, 1529, 1893 | 2041, 2136, 2490 | 1720, 2326, 3118 | 2913, 3736, 3941 | 3861, 3973, 5231 | 3680, 4018, 3981 | 54, 53, 60 | 8, 7, 7 |
| The same, and 250 small queries in each round | 1606, 1684, 1997 | 2021, 1990, 2092 | 2198, 2333, 2717 | 3075, 3892, 4401 | 4459, 4332, 4684 | 4105, 4212, 4487 | 51, 46, 48 | 7, 7, 6 |
| The same, and 80 small queries in each training round | 1681, 1797, 1865 | 2220, 2549, 2603 | 2256, 2543, 2829 | 2854, 3357, 4466 | 4057, 4331, 4926 | 3859, 4010, 4608 | 57, 59, 57 | 7, 6, 6 |
| Without that training, C2 at normal priority | 932, 1155, 1029 | 1968, 2544, 2596 | 3102, 3558, 4013 | 3707, 4647, 4467 | 4058, 4375, 4565 | 4255, 4219, 4312 | 48, 58, 58 | 8, 7, 7 |

Blocking only removes the occasional backlog, as in the first run of `a268d96c`. The richer training gains about 15%. C2 at normal priority reaches the steady rate 10 s earlier, and costs the first 5 s.
Only 96 to 254 statements ran before the join. On a loaded machine, one pair of workers with one processor answered 282 and 603/s in the first two periods without the directive, and 488 and 601/s with it.

## Second experiment: more compilation before the join

The guess was that the 5 s before the join, which left most processors idle, could do much of C2's work. One worker with four processors; the steady rate was 1,800 to 2,200.

| Seconds | Start, s | 0-5 | 5-10 | 10-15 | 20-25 | C1, s |
|---|---|---|---|---|---|---|
| `a268d96c` | 7.3, 7.4, 7.1 | 566, 949, 1018 | 820, 1120, 1190 | 859, 1003, 1014 | 982, 1005, 1058 | 10, 8, 9 |
| A: blocking, the new training, and two more sessions until the join | 8.0, 7.6, 7.5 | 649, 714, 1139 | 880, 1138, 1326 | 947, 974, 1405 | 1095, 1042, 1480 | 7, 7, 6 |
| B: A, with C2 at normal priority, and small queries and the SIMD kernels first | 8.1, 8.2, 7.8 | 613, 611, 847 | 854, 856, 1131 | 918, 914, 1350 | 1664, 1654, 1901 | 7, 7, 6 |
| B, blocking only from the join | 7.8, 7.9, 7.6 | 7, 4, 12 | 80, 125, 217 | 239, 246, 432 | 385, 437, 925 | 33, 34, 34 |
| C: B, with 2 threads for C1 and 4 for C2 | 9.5, 9.6, 8.5 | 330, 341, 631 | 796, 995, 2044 | 1391, 1520, 1847 | 1655, 1779, 1855 | 7, 7, 6 |
| D: C, blocking only from the join | 8.4, 8.5, 8.0 | 28, 87, 284 | 184, 357, 1126 | 377, 691, 2418 | 1231, 1671, 2352 | 24, 20, 13 |
| D again, beside the following | 8.5, 7.9, 8.5 | 54, 271, 113 | 271, 886, 377 | 564, 1790, 899 | 1603, 1983, 1877 | 22, 13, 19 |
| D, C2 after 32 calls | 8.8, 8.5, 8.3 | 64, 188, 131 | 341, 881, 791 | 747, 2013, 1622 | 1739, 1915, 2172 | 19, 14, 14 |
| D, C2 after 512 calls | 8.6, 8.4, 8.3 | 107, 153, 115 | 313, 408, 353 | 547, 760, 561 | 1757, 1893, 2102 | 20, 17, 20 |
| D, C2 at nice 10 | 8.7, 8.4, 7.9 | 32, 36, 279 | 346, 446, 925 | 599, 1123, 1354 | 1418, 1806, 2011 | 21, 18, 15 |
| D, trained without TLS | 8.6, 8.3, 8.6 | 84, 82, 89 | 330, 474, 348 | 701, 1123, 681 | 1763, 2129, 1844 | 19, 17, 20 |
| D, trained with a fifth of C2's thresholds | 9.0, 8.5, 8.3 | 32, 53, 71 | 204, 285, 300 | 372, 434, 395 | 843, 1659, 1307 | 27, 24, 25 |

- **The guess was wrong.** The first round took 3.3 to 5.7 s with blocking, and at most 430 small queries ran before the join. The JVM compiles every trained method of a class with C1 once the class is initialized, about 10,000 in all.
- **Blocking must start before a backlog exists.** Waiting callers come first, so the backlog stays, and each of them pays for a scan of it. That mistake hides most effects in the rows of D.
- **C2 needs 33 to 43 s, not 17 to 21 s,** for about 7,000 methods. The JVM ends an idle compiler thread, and the benchmark sums only the threads that remain. Four processors cannot finish that by second 5.
  Four fifths of these methods go from tier 2 straight to C2, so profiling is not the obstacle.

## Third experiment: `67827bb4` against `64f753d2`

Both have plan templates and the SIMD kernels. `67827bb4` is variant A. One worker with four processors; the last period had 2,400 to 3,500 answers/s. S is `-XX:-UseDynamicNumberOfCompilerThreads`, so that every thread of C2 is lowered.

| Seconds | Start, s | 0-5 | 5-10 | 10-15 | 25-30 | 40-45 |
|---|---|---|---|---|---|---|
| `64f753d2` | 7.7, 7.5, 7.5 | 366, 363, 435 | 652, 652, 583 | 899, 1023, 685 | 1498, 1993, 1387 | 2485, 3322, 2385 |
| `67827bb4` | 8.0, 7.8, 8.0 | 909, 954, 1121 | 1419, 1411, 1510 | 1404, 1777, 1552 | 2394, 3061, 2512 | 2419, 3127, 3051 |
| S | 8.0, 7.8, 8.1 | 880, 957, 1143 | 1333, 1461, 1333 | 1572, 1560, 1461 | 2546, 3070, 2541 | 2820, 2980, 3101 |
| S, C2 at nice 19 | 8.1, 7.9, 8.0 | 852, 827, 961 | 1193, 1583, 1228 | 1282, 1635, 1325 | 2390, 3072, 1758 | 2606, 3471, 2826 |
| S again, beside the following | 8.0, 7.6, 7.7 | 774, 1046, 943 | 1198, 1696, 1362 | 1739, 1837, 1675 | 2387, 2982, 2573 | 2660, 2918, 2863 |
| S, **no more sessions until the join** | 7.9, 7.5, 7.7 | 648, 1131, 1069 | 1281, 1885, 1612 | 1584, 1964, 1736 | 2758, 2905, 3031 | 3056, 2737, 3035 |
| S, **80 training rounds** instead of 150 | 8.1, 7.7, 7.8 | 758, 1239, 956 | 1242, 1683, 1342 | 1684, 1653, 1617 | 2707, 2996, 2719 | 2676, 2647, 3014 |
| S, C2 after 32,768 calls | 7.8, 7.5, 7.7 | 728, 1078, 939 | 1195, 1777, 1289 | 1488, 1792, 1510 | 2164, 2472, 2125 | 2421, 2325, 2602 |
| `64f753d2` after 40 s of idle time | | 1379, 1165, 1116 | 2514, 2038, 2392 | | | |
| S after 40 s of idle time | | 1996, 2185, 1901 | 3182, 3151, 3338 | | | |
| Two workers with one processor: `64f753d2` | 8.7, 9.6, 10.2 | 150, 51, 53 | 632, 94, 90 | 687, 118, 108 | 642, 601, 424 | |
| The same: `67827bb4` | 9.4, 8.6, 8.9 | 368, 503, 230 | 668, 713, 495 | 667, 653, 445 | 847, 788, 569 | |

The two bold changes were kept, and S was not. On eight processors the training took 47 s before, 88 s with 150 rounds, and 67 s with 80 (one run each).

**Sparse queries.** In `67827bb4` the large rounds paused too, instead of ending. With one query every 300 ms on workers with one processor, that spread them over more than 54 s instead of 20 to 37 s, and raised the latency:

| p50 in ms, seconds | 0-15 | 15-30 | 30-45 |
|---|---|---|---|
| `64f753d2` | 54.3, 19.0, 23.5 | 15.5, 5.7, 7.4 | 4.9, 4.0, 4.7 |
| `67827bb4` | 22.7, 14.9, 22.3 | 10.5, 10.0, 11.7 | 6.5, 5.2, 5.9 |

So the large rounds follow their former rule again. That version was not timed on the quiet machine.

## What stands in the way

**With four processors the target is missed:** seconds 5 to 10 have 45 to 60% of the steady rate, and the start is 0.3 to 0.5 s later. With one they have 79 to 90% of the rate of seconds 25 to 30, which is mostly C1's code.
C1's code gives about half of the steady rate, and C2 needs about 35 s of processor time for the rest, whatever its priority. Only less code per query, or compiled code in the AOT cache, which this JDK lacks, would change that.

After 40 s of idle time, about half of the small queries had run, and the first 5 s had about 60% of the rate of the next 5. The private cluster also lacks the fence, the storage service and TLS between workers,
so only real queries bring those to C2. With one processor, C2's threshold of 32,768 calls exceeds the number of small queries.

**Checks.** At a heap of 160 MB, no object of the private cluster's coordinators, engines or transports remained after one round. The heap held 4.6 MB more than without a warm-up, and the log had one more line.
Three saturated workers with one processor each were never suspected by the health service while callers waited for C1 (one run on a loaded machine); the delay of single heartbeats was not measured.
