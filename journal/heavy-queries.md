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

**Changes 1 to 3 were not timed apart.** Six runs of the first alone, on a shared machine, had p99s from 1.9 to 39 s that followed the machine's load.

Changes 4 and 5 (`28cf0e96`) were later timed against their parent in the same way, without writes and with 0.6% of the answers checked. The host withheld 10 to 27 s of processor time from the runs marked *.

| ms | Parent | `28cf0e96` |
|---|---|---|
| p99 of all queries | 1,779, 3,073, 5,670* | 3,343*, 2,388, 3,593* |
| Slowest of 63 heavy queries | 7,997, 8,468, 10,511* | 8,133*, 7,089, 8,193* |
| Sweep, p50 | 162, 236, 234* | 1,004*, 646, 1,377* |
| Drill-down, p99 | 454, 653, 2,691* | 3,161*, 1,615, 3,545* |

**That commit makes sweeps three to six times slower near saturation, and gains heavy queries little.** In the model below, change 4 alone hardly affects sweeps, so we suspect change 5, which admits more heavy queries to the batch lane.
The longer overtaking below addresses that queue.

With it, change 5 showed no such cost. One slice of three workers at scale 10, on a shared machine, alternated `MERGED_INPUT_DIVISOR` between 1 and 4 every 25 s. No query of these runs failed, and under 1% of the answers were checked.
The workers were still warming up, which favors the later value, 4. Change 4 was on throughout, and 16 workers were not run again.

| Sweep p50, ms | 1 | 4 |
|---|---|---|
| 200 queries/s, 63 to 83% busy | 167, 195, 142 | 160, 152, 70 |
| 260 queries/s, 87 to 97% busy | 4,381, 5,550, 1,326 | 2,304, 4,635, 1,078 |

## Later changes

Figures are from the [model of the fleet](load-oscillation.md#a-model-of-the-fleet-and-a-lower-gain) at 140 queries/s, with one change each.

| p50 / p99, ms | All | Dashboard | Sweep | Heavy |
|---|---|---|---|---|
| Neither | 105 / 3,019 | 190 / 2,216 | 1,431 / 3,132 | 3,838 / 5,993 |
| **Copies of a routed join's receiving files** | 101 / 1,833 | 155 / 1,065 | 979 / 2,240 | 2,995 / 5,168 |
| **Cheaper queries overtake for 5 s instead of 1** | 101 / 1,711 | 152 / 950 | 590 / 1,684 | 4,477 / 6,759 |
| For 8 s, and three times as long per row | 101 / 2,491 | 152 / 933 | 575 / 2,635 | 4,517 / 7,337 |
| Without oldest first in the long lane | 104 / 2,618 | 182 / 1,890 | 1,339 / 3,211 | 3,804 / 6,401 |

- **The hot file.** `segment_revenue` routes 73% of its rows to one file of `customers`, whose three replicas had the highest loads. Bounds do not show which file that is, so each receiving file of unclustered
  senders counts with the time of all routed rows. A copy is still used only if the replicas are busy. Popularity now covers 60 s, since a coordinator saw this query only every 20 s.
  One query's hot receiver is no faster; scanning the file on several nodes would need its frequent values.
- **Overtaking.** Sweeps and heavy queries both reached the limit of 1 s. Heavy queries pay a sixth of their latency for the change.
- **The batch lane for 300 ms instead of 100** took the heavy p99 at 150/s from 11.9 to 6.4 s, and that of sweeps from 1.5 to 2.0 s. It was not kept, since the overall p99 rose.
- **The top group filter's timeout.** On the fleet `top_customers` was the slowest template, and the slowest queries took 58 s of processor time. We inferred that fast workers waited only 500 ms for the candidates, and then sent all states. The timeout now grows by 2 µs per retained state.
  With that and other changes, its median at 60/s fell from 2.0 to 1.1 s, over 17 and 7 queries. A slow worker is detected later by as much.
- Streams and pauses have their own entries: [exchange-relays.md](exchange-relays.md) and [jvm-options.md](jvm-options.md#full-collections-at-the-same-instant).

## What bounds the rate

At 150 queries/s the fleet's workers were 17% idle, and the busiest 5%, so balance is no longer the limit. Of a core, the query thread took 34%, the tunnel and the kernel's network threads 22%, the host 10%, the compilers 6%, the event loops 6% and the collector 3%.
Relays took a worker from 911 to 576 packets a second at 100 queries/s. By three runs a packet costs about 180 µs, and a query still has 1,400. These were estimated and not built:

| Idea | Packets saved per query | Drawback |
|---|--:|---|
| 64 receivers for `active_customers` | 300 | Four times the work and the table per receiver |
| No acknowledgement of a last frame within 1 s | 200 | A sender stays part of the attempt until its end |
| One report instead of two from a sender | 30 | |
