# What the correctness fixes cost on the freight workload

6b86ebf8 against 55b78e6a, alternately, three runs each, on an otherwise idle 32-core AMD EPYC machine with 4 workers:

```sh
bin/benchmark freight local --configuration SMALL --dir DIR --seed 1 --warmup-seconds 20 --seconds 45 --set query_cache=off
```

Each run had 3,883 queries, of which none failed or was wrong, 130 loads, 13 inserts and 13 `ALTER`s.

| Median of the runs, and their range | 6b86ebf8 | 55b78e6a |
|---|---|---|
| Query p50, ms | 5.7 (5.4 to 5.9) | 5.7 (5.5 to 5.8) |
| Query p99, ms | 14.2 (13.6 to 24.5) | 13.9 (13.7 to 21.8) |
| `ALTER` p50, ms | 14.4 (14.3 to 16.3) | 19.5 (19.3 to 20.3) |
| Insert or overwrite p50, ms | 45.7 (39.4 to 47.9) | 45.7 (42.1 to 46.2) |
| Load of a partition p50, ms | 36.3 (33.9 to 36.5) | 36.5 (33.7 to 37.2) |
| Import of 7 tables, s | 2.5 (2.4 to 2.7) | 2.5 (2.3 to 2.6) |

Only `ALTER` is slower beyond the range, by 5 ms. The cause was not isolated.

## After the second set of fixes

The same command and method, with the same counts, and again no failed or wrong query:

| Median of the runs, and their range | 6b86ebf8 | 6a2ce998 |
|---|---|---|
| Query p50, ms | 6.3 (6.2 to 6.5) | 6.1 (6.1 to 6.3) |
| Query p99, ms | 15.3 (14.2 to 25.8) | 15.5 (14.8 to 25.0) |
| `ALTER` p50, ms | 16.1 (15.6 to 19.0) | 24.5 (22.2 to 26.8) |
| Insert or overwrite p50, ms | 50.8 (48.6 to 52.7) | 51.7 (50.3 to 62.6) |
| Load of a partition p50, ms | 37.6 (36.4 to 44.3) | 38.7 (38.1 to 42.4) |
| Import of 7 tables, s | 2.7 (2.4 to 2.7) | 2.7 (2.5 to 2.8) |

`ALTER` is now 8 ms slower. A writing transaction has gained a round trip to the leader, whose share was not isolated.

## After the remaining fixes

The same command and method, with the same counts, and no failed or wrong query. The host took processor time from the first three of the six runs.

| Median of the runs, and their range | 6b86ebf8 | 05a1a8b8 |
|---|---|---|
| Query p50, ms | 5.6 (5.3 to 7.7) | 5.7 (4.9 to 6.4) |
| Query p99, ms | 16.8 (12.5 to 34.5) | 13.9 (12.6 to 22.5) |
| `ALTER` p50, ms | 14.6 (13.9 to 18.5) | 40.0 (39.7 to 46.5) |
| Insert or overwrite p50, ms | 43.9 (35.6 to 61.8) | 61.4 (56.2 to 67.4) |
| Load of a partition p50, ms | 32.4 (32.0 to 46.3) | 34.4 (29.9 to 38.0) |
| Import of 7 tables, s | 2.5 (2.4 to 2.9) | 2.5 (2.4 to 2.5) |

Queries, loads and the import are within the range. `ALTER` takes 25 ms longer, and an insert 18 ms. Both come once in 5 s, and the first commit of a connection
that has been silent for 1 s waits 20 ms for the probe of [commit-52](bugs/commit-52-close-hidden-by-partition.md).

An earlier series against bbdd4c15 had a p99 of 27.2, 13.6 and 13.1 ms for 6b86ebf8, and 24.7, 13.7 and 33.9 ms for that commit. Its three high runs were those
from which the host took the most time.

## Availability

Not measured; these follow from the fixes, whose journal files give the reasons.

- Writes with `sync_mode = off`, and writes that change nothing, need a majority of the witnesses.
- If the catalog leader and that majority fail during a commit, reads fail until enough witnesses return.
- A restart of all nodes may wait for absent standbys, a first start for the health service, and a restore of the same cluster for every worker that the backup names.
- More transactions fail with 40001, namely those whose names, columns, roles or privileges another one has changed.
- Work that waits 30 s for a disk fails, and a node exits after a Java `Error` that leaves it unable to work.

## Formats

[formats.md](../docs/formats.md) lists the current versions. The cluster rises to feature level 5 once every node is upgraded, and cannot go back from there.

## What the runs omit

The data is small, and the benchmark's import keeps hard links. So these runs do not show the copies of an ordinary import, the
pruning that barrier views have lost, contended updates, `sync_mode = off` or a large cluster.

## From `6e1d1183` to `d9e109f9`

These commits add the probe of overtaken commits, the query history, planned reads and fair shares. Three alternating runs on one 32-core machine: `baseline` at
200 queries/s for 15 + 30 s on 16 cores, and beside it five workers with writers and schema changes on six cores. Each run checked 8,924 answers, and none failed or was wrong.

| | `6e1d1183` | `d9e109f9` |
|---|---|---|
| Query p50, ms | 10.2, 8.5, 8.2 | 9.5, 8.6, 8.5 |
| Query p99, ms | 32.3, 25.7, 25.9 | 26.2, 26.1, 24.8 |
| p99 of the first 15 s, ms | 143, 92, 79 | 159, 111, 105 |
| Commits/s of 8 appenders | 69, 88, 100 | 69, 90, 89 |
| Commits/s of 64 appenders | 161, 226, 258 | 168, 222, 211 |
| Commits/s of 64 mixed writers | 143, 213, 231 | 181, 207, 212 |

The first seconds were slower in all three pairs, for a cause that was not examined. The other differences are within the spread.
