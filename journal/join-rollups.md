# Rollups of two tables

**Problem.** On a slice of 3 workers at scale 10, six rollups of one table took the query threads from 844 to 582 ms per 100 queries, and the whole process by only 1.21 and 1.30 times.
Of the 582 ms, joins of shipments with events took 259, the three heavy groupings 197, dashboards 101 and sweeps 25.

## Options

The savings are estimates from the generator's distributions, in ms per 100 queries.

| Option | Saves | Verdict |
|---|--:|---|
| Groups per partition | 30 to 70 | Not built. A day still has under three rows per customer and status, and about one per operator, type and delay. It needs a shuffle, and one changed file invalidates a day |
| Groups over the files of one worker | Under 30 | Not built. A worker of the fleet has about one file of a day, and queries select days |
| Aggregating each side below the join | 0 | The join key is unique in one table, and has two rows in the other |
| **Groups per pair of files** | 145 | Built. An inner join distributes over the files of both tables, and file bounds exclude nearly all pairs |

The estimate was too low, because it assumed that groups of few rows gain little. They avoid the join, and are sorted by the filtered key. Each rollup alone, by the median `CPU Time` of `EXPLAIN ANALYZE` on that slice,
whose files have 2,160 MB:

| Query | Keys | Scan, ms | Rollup, ms | MB per replica |
|---|---|--:|--:|--:|
| `service_costs` | type, level, pieces | 348 | 9.4 | 2.7 |
| `costly_customers` | type, customer | 232 | 47 | 45 |
| `running_cost` | carrier, status | 6.8 | 0.74 | 2.7 |
| `affected_customers` | type, level | 10.4 | 2.6 | 46 |
| `carrier_delays` | delay, carrier | 11.1 | 3.1 | 24 |
| `lane_ranking` | status, type, lane | 10.7 | 3.6 | 53 |
| `region_delays`, joined with depots | type, region, hour | 2.7 | 0.52 | 2.7 |
| `top_customers`, one table | status, customer | 372 | 182 | 29 |

This slice has 120,000 customers. With the fleet's 10 million, the last would have under two rows per group, and its files would be scanned.

## A pair without an entry

| Option | Verdict |
|---|---|
| Join it inside the scan | Not built. The partner is on another worker, and only whole files can be copied: about ten times the bytes that a routed join sends |
| A union of the rollup and an ordinary join | Not built. The coordinator would have to ask every worker for its coverage first. This is the way to serve queries that include the latest rows |
| **Stop, and plan again** | Built, like a row limit. The start message then needs only an id and a fingerprint of each partner |

Automatic rollups at first converged slowly: with a random one of three replicas for each of hundreds of files, `service_costs` still averaged 132 ms against 296 after five minutes on an overloaded machine.
Each file now goes to its preferred replica, so only that one builds its entries. On a quiet slice of 10 workers it then averaged 24 ms against 1,172 after 210 s; the two runs differ in more than this change.

Builds copy whole files of the second table through the cache of remote files. Reading only their needed columns would cut that traffic, and was not built.

## What bounds the gain

[rollups.md](../docs/rollups.md#measurements) has the figures of the mix. The heavy groupings, two dashboards and one drill-down filter on a column with nearly as many values as a file has rows, or group by one.
They take 33 to 41% of the query threads' time without rollups, so no choice of rollups gives more than three times the rate.

`mode_mix` took 0.22 of its scan's time with 7 rows per group, and `top_depots` 0.13 with 12. The former's profile is flat: 31% decoding, 24% the join and 21% the aggregate.

## The rate on three workers

On `af3e5094`, saturation gave 1.13, 1.27 and 1.17 times the rate, against an aim of 1.25. The compilers were still improving both sides, and each run without rollups came second.
At a fixed rate the workers' time fell by 1.32, 1.31 and 1.19 times, and that of the query threads by 1.41 to 1.54. Five queries timed out in that slice's warm-up, and 9,354 in the overloaded warm-up of the other.
