# What the fixes of 0.6 cost

**Method.** `bin/benchmark freight local --configuration baseline --rate 200 --warmup-seconds 20 --seconds 30 --seed 7` on a machine with 32 cores that ran nothing else.
Three runs of each commit alternated, after one of each that loaded the data. All 9,861 answers of every run were checked; none was wrong, and no query failed.

| | `41c27de6` | `4223b059` |
|---|---|---|
| p50 of queries, ms | 8.0, 7.0, 7.2 | 8.1, 6.9, 7.2 |
| p99 of queries, ms | 19.8, 18.2, 18.6 | 20.8, 18.1, 18.1 |
| p50 of loading a partition, ms | 55, 47, 50 | 59, 51, 50 |
| p50 of ten `ALTER` statements, ms | 56, 46, 43 | **159, 106, 144** |
| Processor time of the machine, s | 509, 486, 493 | 530, 491, 491 |

Queries and loads are within the range of the earlier commit. An `ALTER` takes about three times as long. We first suspected the write barrier. The cause is the probe of the client: a rename or drop of a column
conflicts with the loads since the client was last known to be connected, and that probe [read all sockets of the machine](bugs/commit-1020-probe-reads-all-sockets.md).

| Median of 8 statements, 1.2 s apart, beside five inserts a second, ms | `41c27de6` | `7389761f` | With `sock_diag` |
|---|--:|--:|--:|
| `ADD COLUMN`, which conflicts with no load | 92 | 104 | 130 |
| `DROP COLUMN` | 81 | 360 | 136 |

These are single runs on four cores at a load average of 85, so only the 360 stands out of the noise. The refused first copy and its probe remain. The freight mix was not repeated.

The mix uses no rollup, policy or external table, so it does not show the costs in those bugs' files.
