# What the fixes of 0.6 cost

**Method.** `bin/benchmark freight local --configuration baseline --rate 200 --warmup-seconds 20 --seconds 30 --seed 7` on a machine with 32 cores that ran nothing else.
Three runs of each commit alternated, after one of each that loaded the data. All 9,861 answers of every run were checked; none was wrong, and no query failed.

| | `41c27de6` | `95c9ce42` |
|---|---|---|
| p50 of queries, ms | 6.8, 7.8, 6.7 | 8.0, 7.9, 6.7 |
| p99 of queries, ms | 17.5, 19.4, 16.8 | 19.8, 18.8, 18.1 |
| p50 of loading a partition, ms | 50, 55, 47 | **63, 61, 50** |
| p99 of loading a partition, of 100, ms | 199, 217, 213 | 306, 246, 188 |
| p50 of ten `ALTER` statements, ms | 44, 47, 42 | **87, 85, 75** |
| p50 of ten inserts or overwrites, ms | 87, 74, 77 | **98, 104, 88** |
| Processor time of the machine, s | 474, 505, 474 | 522, 519, 473 |
| Time that its processors waited for the host, s | 12, 36, 5 | 46, 19, 1 |

The medians are worse by 1.1 ms for the p50 of queries, 11 ms for a load, 40 ms for an `ALTER`, and 9% for processor time. Most figures follow the waits for the host, and in the last pair, which had the fewest, the p50 of queries and the processor time were equal.
At 6d69ca4c the p50 of queries was 7.1 to 7.2 ms against 7.3 to 7.5, processor time rose by 1.5%, and an `ALTER` took 66 to 79 ms against 44 to 49. Whether `ALTER` has become slower since was not traced.
At 71e9b478 the p99 of loads was 249, 211 and 256 ms against 154, 147 and 140. That was not traced, and the ranges now overlap.

At 4223b059 an `ALTER` took 159, 106 and 144 ms against 56, 46 and 43, while the p99 of queries was 20.8, 18.1 and 18.1 ms against 19.8, 18.2 and 18.6. We first suspected the write barrier. The cause was the probe of the client: a rename or drop of a column
conflicts with the loads since the client was last known to be connected, and that probe [read all sockets of the machine](bugs/commit-1020-probe-reads-all-sockets.md).

| Median of 8 statements, 1.2 s apart, beside five inserts a second, ms | `41c27de6` | `7389761f` | With `sock_diag` |
|---|--:|--:|--:|
| `ADD COLUMN`, which conflicts with no load | 92 | 104 | 130 |
| `DROP COLUMN` | 81 | 360 | 136 |

These are single runs on four cores at a load average of 85, so only the 360 stands out of the noise. The refused first copy and its probe remain.

The mix uses no rollup, policy, external table or wide join, so it does not show the costs in those bugs' files. The [state of 0.6](state-of-0.6.md#decisions-to-review) names the largest.
