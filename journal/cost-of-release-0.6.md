# What the fixes of 0.6 cost

**Method.** `bin/benchmark freight local --configuration baseline --rate 200 --warmup-seconds 20 --seconds 30 --seed 7` on a machine with 32 cores that ran nothing else.
Three runs of each commit alternated, after one of each that loaded the data. All 9,861 answers of every run were checked; none was wrong, and no query failed.

| | `41c27de6` | `6d69ca4c` |
|---|---|---|
| p50 of queries, ms | 7.5, 7.3, 7.4 | 7.2, 7.2, 7.1 |
| p99 of queries, ms | 19.0, 19.6, 17.8 | 17.8, 17.9, 17.7 |
| p50 of loading a partition, ms | 53, 51, 50 | **58, 56, 56** |
| p99 of loading a partition, of 100, ms | 200, 213, 156 | 237, 178, 172 |
| p50 of ten `ALTER` statements, ms | 49, 46, 44 | **72, 79, 66** |
| Processor time of the machine, s | 491, 473, 490 | 497, 487, 499 |

Queries are no slower. A load takes about 5 ms longer, an `ALTER` about 25 ms, and processor time rose by 1.5%.
At 71e9b478 the p99 of loads was 249, 211 and 256 ms against 154, 147 and 140. That was not traced, and the ranges now overlap.

At 4223b059 an `ALTER` took 159, 106 and 144 ms against 56, 46 and 43, while the p99 of queries was 20.8, 18.1 and 18.1 ms against 19.8, 18.2 and 18.6. We first suspected the write barrier. The cause was the probe of the client: a rename or drop of a column
conflicts with the loads since the client was last known to be connected, and that probe [read all sockets of the machine](bugs/commit-1020-probe-reads-all-sockets.md).

| Median of 8 statements, 1.2 s apart, beside five inserts a second, ms | `41c27de6` | `7389761f` | With `sock_diag` |
|---|--:|--:|--:|
| `ADD COLUMN`, which conflicts with no load | 92 | 104 | 130 |
| `DROP COLUMN` | 81 | 360 | 136 |

These are single runs on four cores at a load average of 85, so only the 360 stands out of the noise. The refused first copy and its probe remain.

The mix uses no rollup, policy or external table, so it does not show the costs in those bugs' files.
