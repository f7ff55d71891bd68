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

The data is small, and the benchmark's import keeps hard links. So these runs do not show the copies of an ordinary import, the
pruning that barrier views have lost, contended updates, `sync_mode = off` or a large cluster.
