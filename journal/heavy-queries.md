# Scheduling heavy queries at scale 10

**Problem.** At scale 10 the fleet's heavy queries queued for 20 s ([fleet-runs.md](fleet-runs.md)). `freight plans` ([slices.md](slices.md)) shows their shape on 250 idle workers:

| Template | Receivers | Streams | Workers that need a permit | Longest scan over the mean, before | After |
|---|--:|--:|--:|--:|--:|
| `top_customers` | 250 | 62,750 | 250 | 1.67 | 1.09 |
| `active_customers` | 250 | 62,500 | 250 | 1.58 | 1.09 |
| `costly_customers` | 213 | 18,700 | 250 | 1.53 | 1.45 |
| `service_costs` | 250 | 10,400 | 250 | 1.16 | 1.09 |
| `operator_delays` | 24 | 5,450 | 250 | 1.35 | 1.32 |
| A sweep | 1 | 249 | 0 | 1.15 | 1.12 |

## Changes

1. **Slow workers do not receive.** Shares are equal, so k receivers need the slowest one's time divided by k. We take the best k, and at least half. Weighted hash ranges would be finer, but change the protocol.
2. **No jitter from 16 files per worker.** It multiplied a receiver's 340 ms of shuffle too, beside 89 ms of scans. Alone, it took the longest estimated scan of `top_customers` from 154 to 97 ms.
3. **A preferred replica,** by a rendezvous hash, until it has an even share. 85% of all reads now go to one replica of their file. Before, a file was read on 2.8 workers; that share was not measured.
   A first version lengthened the longest scan by 3 to 12%, and counted the shuffle in the even share, which added senders. Narrow queries have no preference, since their files are hot.
4. **Oldest first in the long lane,** for large queries below 1 s. A heavy query needs 100 to 400 ms per worker, so all of them shared the thread and ended together. Longer queries keep their share.
5. **A final aggregate's input counts a quarter** toward its permit. The estimate for `top_customers` was 85 MB per worker, and its peak on a slice 38 MB.

## Result

A slice of 16 workers at scale 10 on a quiet machine, with `--free-compilers --faults slow_processor`: 15 s at 60 queries/s, then 30 measured seconds at 180. Three alternating runs each.
No query failed; 5% of the answers were checked, and none was wrong.

| ms | Before | With all five |
|---|---|---|
| p99 of all queries | 1,375, 1,650, 2,016 | 2,054, 1,233, 1,639 |
| Slowest of 48 heavy queries | 7,055, 7,018, 7,540 | 4,152, 3,381, 4,571 |
| Heavy, p50 | 2,161, 2,120, 2,730 | 2,326, 1,535, 2,282 |
| Sweep, p50 | 210, 230, 240 | 461, 221, 332 |
| Drill-down, p99 | 843, 1,095, 823 | 1,829, 674, 1,240 |
| Dashboard, p99 | 308, 279, 344 | 621, 257, 372 |

The slowest heavy query takes 41% less. The overall p99 is unchanged, and the other classes were slower in two runs of three, probably because more heavy queries
reach the batch lane. A slice has few lookups, so its p99 falls among the heavy queries. The workers were 77% busy, so this slice saturates near 230 queries/s.

**The changes were not timed apart.** Six runs of the first alone, on a shared machine, had p99s from 1.9 to 39 s that followed the machine's load.

## Not built

- **Fewer streams.** Half as many receivers would save about 5 s of a heavy grouping's 100, and double their memory.
- **The dashboard `segment_revenue`** has 3,055 streams at scale 10, a third of the workload's, and routes its rows by a Zipf key: by the generator, 73% go to the holder of one file of `customers`.
  That is the likeliest cause of the fleet's single hot workers. The planner needs frequent values to see it.
- **Repair as a cause of slow neighbors.** At 15 ns a byte, the default `repair-rate` costs its sources and its receiver three quarters of a processor each.
- **The heap limiter.** Collections took 2% of a slice's time; their pauses were not examined.
