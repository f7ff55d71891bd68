# Equal shares for roles

**Problem.** One role's 200 scans of 8 million rows raised the p99 of ten light roles from 16 ms to over 4 s. Such scans count as short, and only the long lane
of the run queue knew roles.

The options were compared by reasoning; only the last was built.

| Option | Objection |
|---|---|
| A share per role in each lane | A flood of short queries would still leave another role's large query an eighth of the slices |
| Always serve the role with the least use | With 400 analysts nearly every query has its own role. Lookups would no longer overtake sweeps, and workers would no longer run large queries in the same order |
| Use that decays exponentially | A tolerance that keeps that order gives two busy roles 70% and 30% |
| **One common queue, which a role leaves while it is 100 ms ahead of a waiting role** | Light traffic is ordered exactly as before |

An idle role falls back to 150 ms behind the least served waiting role, so its next 50 ms go first. A first design only ever advanced that clock by use. Light roles
would then drift over the whole range and delay each other on an idle worker, so idle time, and a twentieth of busy time, now repay everyone.

The first version starved the queries that a throttled role still had in the common queue. A model tester found that by reading (runtime-212).

A coordinator now starts a role's only query at once, and refuses only roles that fill their part of its queue. A disk serves roles in turn within each lane.

**Figures.** Five workers and their clients on six cores, beside two other benchmarks on other cores. Ten light roles send 60 checked queries a second. Three
alternating runs of about 15 s. The second commit has many other changes, and the three above were not measured apart.

| Light roles, ms | `6e1d1183` | `d9e109f9` |
|---|---|---|
| p99 alone | 17, 15, 16 | 18, 15, 22 |
| p50 beside the 200 scans | 855, 490, 971 | 15, 14, 15 |
| p99 beside them | 5,660, 4,539, 4,167 | 352, 219, 282 |
| Scans completed | 254, 325, 431 | 329, 462, 446 |

Two of three runs miss the target of 250 ms, and the cause of those slowest queries is not known. In one run on a busy machine, the p99 was 86 ms beside 200 distinct counts,
161 ms beside sorts, 102 ms beside writes and 83 ms beside groupings.

## The slowest queries

Logging long slices and waits, and the processor time of each thread, showed three causes.

1. **The start of a flood.** The slowest light queries all began in its first second. A new role may lead by 100 ms of processor time, and meanwhile each task of a light query waited behind 200 others. The lead is now divided by
   a quarter of the role's waiting queries.
2. **Repayment by elapsed time.** Beside 200 inserts the query threads got about a twentieth of a core each, which is what elapsed time repaid. Repayment is now bounded by the processor time used.
3. **Work outside the scheduler.** Query threads had 5 of 77 processor seconds; sessions, replication, commits and compilers had the rest, at a higher priority. A query leaves admission's count after 100 ms, so all 200 ran at once.
   `WriteThrottle` now gives a role one short write per processor once another role's read has waited 10 ms for a thread, and doubles that each second without such a wait. A fixed bound would slow loads on an idle cluster.

Light p99 in ms, in single runs on four cores of a busy machine. The first column had no AOT cache.

| Flood | Before | With 1 and 2 | And 3 |
|---|--:|--:|--:|
| Scans | 1,101 | 168 | |
| Inserts of 10,000 rows | 4,502 | 1,566 | 677 |
| Inserts of one row | 3,218 | 1,713 | 249 |

On an otherwise idle machine, with five such clusters on six cores each, in three alternating runs. The second commit has many other changes. The light p99 alone was 8 to 10 ms, and no light query failed.

| Flood | p99, `c0823c96` | p99, `2f3700d8` | The flood's completed statements, medians |
|---|---|---|---|
| 60 scans of 2 million rows, on a cold cluster (15 runs) | 455 to 1,161 | 108 to 281 | 1,652 and 1,626 |
| 200 scans of 8 million rows | 143, 181, 155; in a second cluster 172, 335, 162 | 117, 102, 100 | 469 and 481 |
| 200 scans of 200,000 rows | 63, 72, 59 | 74, 66, 45 | Unequal durations |
| 16 writes of 5 million rows | 80, 91, 85 | 110, 139, 101 | 49 and 47 |
| 200 inserts of one row | 429, 312, 275 | 187, 185, 166 | 4,747 and 2,940 |
| 200 inserts of 10,000 rows | 1,554, 968, 1,340 | **319**, 244, **316** | 1,211 and 920 |
| 100 `COPY` of 200,000 rows | 326, 275, 215 | **288**, 222, 227 | 227 and 245 |

Two kinds of write still miss 250 ms, and nothing is near 1.5 times the p99 alone. In the runs on four cores, compilers took a quarter to a third of the processor time during such floods; the launcher, unlike a daemon on its own machine,
does not lower C2's priority. The throttle costs a flood of small writes 24 to 38% of its rate while it delays readers. It sees only the reads of its own coordinator.

**Charging.** Retries and backup scans carry their query's `ResourceRequest`, so they use its share. `cpu_ms` now includes what discarded attempts had reported. [Resource groups](resource-groups.md) added weights, and shares of memory.

**Not built.** The decoding and encoding of loads are throttled but not charged, and queries that wait for a memory grant are served in arrival order.

## Work on the sessions' threads

`bin/benchmark fairness` added a flood of `VALUES` lists of 10,000 rows. The light p99 was 3.6 s: sessions took 12 processor seconds and the collector 4, against 0.8 for the query threads. Four changes followed.

1. A long text or batch takes a slot of `WriteThrottle` before it is parsed. Parsed statements go first, so few syntax trees are live.
2. Large writes count too. A `COPY` of 200,000 rows had only needed a permit.
3. A burst starts at the bound if another role reads, instead of after the first delayed read. The bound is half of the processors.
4. `INSERT ... SELECT` takes its slot before it is planned.

Light p99 in ms. The first three columns are single runs on four cores of a busy machine, between which other changes landed. The others are three alternating runs on six quiet cores, against the same code with one owner for all roles.

| Flood | `9fe01f71` | With 1 to 3 | And 4 | No shares | With 1 to 3 | The flood's statements, medians |
|---|--:|--:|--:|---|---|---|
| `VALUES` | 3,585 | 174 | | 1,778, 1,845, 1,906 | **601**, 186, 240 | 1,052 and 858 |
| `COPY` | 273 | 112 | | 269, 173, 226 | 69, 100, 79 | 273 and 316 |
| `INSERT ... SELECT` | 354 | 285 | 107 | 3,008, 1,888, 2,413 | 199, 247, **280** | 1,004 and 692 |
| Batches | | 566, 281 | | 735, 602, 627 | 188, 128, 193 | 244 and 400 |
| Scans, in the first 14 s | 399 | 499 | 609 | 1,706 to 1,828 | 188 to **372** | 1,791 and 2,255 |
| Scans, after a minute | | | | 204, 199, 191 | 36, 34, 43 | 7,161 and 7,393 |

Shares so cost no measurable peak throughput. The busy runs of batches still had 100 free statements instead of 30. Batches of 10,000 statements gave 728 ms there, with collections of 40 to 100 ms.

**Left.** In one traced cold run, all slow queries were due within 0.2 s, probably as 60 sessions began to plan in cold code; compilers then took half of the processor time. Lowering their priority, as a worker on its own machine does, gave
121 ms beside the inserts but 2,807 ms on the cold cluster. The best p99 is 2.3 times that alone; ten query threads share six cores, which no worker's queue controls.

**The freight driver** sent its greedy traffic under `SET ROLE`, which keeps the login's share. With its own login, on a slice of 3 workers at scale 4, 600 greedy queries/s raised the p99 of 60 queries/s from 77 to 326 ms,
and in a second pair of runs from 256 to 11,347 ms, with one failure. Both miss the aim of 1.5 times. The load average was 135 to 340, and the cause is not known.
The fleet later showed [why such a flood fails](shedding-by-owner.md).

## Release 0.5

On `5c5fc049`, all floods of writes stayed below 170 ms in three runs, so change 4 held ([figures](../docs/resource-groups.md#light-roles-beside-a-flood)). A flood as the cluster's first queries missed 250 ms in five of six runs.
In a further traced run, the slowest light queries began in the first 0.6 s, used 8 to 26 ms of processor time, and spent 0.2 to 0.6 s in execution.

The guess was that 60 sessions planning in cold code starve the query threads. An experiment let each role plan one statement at a time on a coordinator. In alternating runs on a busy machine, the p99 was 328, 438, 541 and 273 ms,
against 455, 510, 410 and 408 ms without it. No run reached 250 ms, so it was discarded.
