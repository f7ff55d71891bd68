# What release 0.5 costs a user of none of its features

**Question.** Every query now passes through owners, policies, the rollup matcher, the history and a check for deletion vectors. Does that slow the main job?

**Method.** `freight local --configuration baseline --rate 200 --warmup-seconds 20 --seconds 30 --seed 7` on an otherwise idle machine with 32 cores: eight workers, each build with its own
driver and its AOT cache, if it has one. Each comparison alternates three runs of each build, after one that loads the data. All 9,861 answers of every run were checked, and none was wrong.

| Build | p50, ms | p99, ms | p99 of the first 10 s, ms | Processor time of the machine, s |
|---|---|---|---|---|
| `42676426`, the first working version | 6.9 to 7.1 | 21.3, 22.0, 22.9 | 856 to 914 | 448 to 469 |
| `5955ef61` beside it | 6.9 to 7.5 | 17.6, 17.6, 18.1 | 86 to 109 | 458 to 509 |
| `6e1d1183`, release 0.4 | 6.9 to 7.5 | 17.7, 16.1, 18.9 | 56 to 63 | 362 to 392 |
| `5955ef61` beside it | 6.8 to 7.2 | 17.2, 18.3, 17.5 | 83 to 92 | 463 to 484 |

The processor time is 23% above that of 0.4. We suspected the work per query, and that was wrong. By thread, summed over the workers, with the medians of the three runs:

| Threads | `6e1d1183`, s | `5955ef61`, s |
|---|--:|--:|
| Query | 37.7 | 37.9 |
| Sessions, which parse and plan | 24.6 | 27.1 |
| Control loop | 19.3 | 19.7 |
| Carriers of virtual threads | 11.1 | 12.1 |
| The history's writer | 0 | 0.6 |
| C1 and C2 | 119 | 161 |
| Threads that had ended, and so have no name | about 60 | about 90 |

So the threads that serve queries take 5% more, or 0.5 ms a query, half of it in planning. The rest of the named difference is compilation in a worker's first minute, which also slows the first 10 s.
The JVM ends idle compiler threads, so we take the last row for compilation too, but did not verify that. We did not separate more code from the changed [compiler thresholds](compiler-tiers.md) and [inlining limits](inlining-limits.md).

At this scale a query reads a hundredth of the fleet's rows, so these runs show fixed costs, and none of the gains in the operators.
