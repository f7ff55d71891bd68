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

## What the runs omit

The data is small, and the benchmark's import keeps hard links. So these runs do not show the copies of an ordinary import, the
pruning that barrier views have lost, contended updates, `sync_mode = off` or a large cluster.
