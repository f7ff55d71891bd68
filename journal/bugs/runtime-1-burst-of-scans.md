# runtime-1: a burst of plain aggregations took every worker down

**Found by** a model tester of the query runtime. 120 sessions with one `GROUP BY` each stopped a cluster with 512 MiB heaps.

**Cause.** A short query needs no permit until it holds a notable part of the pool, and nothing bounded how many short queries run
on a worker. Their scan pages, up to 4 MiB per instance, were not counted at all.

**Fix.**

- `PageAllowance` counts those pages. A query has 4 MiB per thread outside its limit, as before, but at most the twelfth of the pool
  that a permit stands for. Further pages are pinned, so they end in a restart or in 53200, not in a full heap.
- The queries without a permit may hold a quarter of the pool together, pages included. Beyond that, one that adds memory needs a
  permit, and otherwise takes the existing path: it waits on its coordinator and starts again. Queries below 256 KiB are exempt.
- Once a query's allowance is used up, its further scan instances run only when none of its other tasks can. A `UNION ALL` of
  hundreds of scans so reads a few at a time. They never wait for another task, which could deadlock behind a full exchange.

**A first version failed its test.** A refused query was stopped from the control loop, and freed its pages at its next time slice.
The scheduler prefers queries that have used no time, so all 200 allocated their pages first. A refusal now marks the query at
once, and a task that is stopped ends right after its slice.

**Test.** `BurstTest`. Before the fix its worker logged `OutOfMemoryError` and stopped answering.

**Cost.** During such a burst, short queries are restarted once and then run in the long lane. Queries that cannot be restarted,
with `max_query_attempts = 1`, still get their permit at once, so only the pool's limit bounds them.

**The original script** passes, at a load average of about 55. With 512 MiB heaps, all of 300 sessions got their answer. Of 1,000
sessions, 416 did with 512 MiB, 343 with 1 GiB and 289 with 4 GiB, and the others reached their timeout. No worker failed.

A later variant with 1,000 sessions also checked every answer, the incarnations and the gauges. 272 statements answered on four heaps of 512 MiB,
290 on four of 1 GiB, and 62 on two of 4 GiB, at load averages of 9 to 39. All others ended with their timeout of 20 s, within 0.3 s of it. No
answer was wrong, no worker was declared dead, and all memory and permits returned.

That variant ran once more per heap at 1db25b18, with four workers, without the AOT cache, and at load averages of 186 to 245 on 32 cores. In each run, no answer was
wrong, no worker was declared dead or logged an `OutOfMemoryError`, and all memory and permits returned.

| Heap | Answers | Timeouts after 20 s | Longest statement, s |
|---|--:|--:|--:|
| 512 MiB | 26 | 974 | 25.4 |
| 1 GiB | 88 | 912 | 21.0 |
| 4 GiB | 0 | 1,000 | 24.4 |
| 512 MiB, `max_query_attempts = 1` | 103 | 897 | 22.7 |

A coordinator that dies with permits loses them with its connections. `PermitSimulationTest` covers a killed and a frozen one, and `QueryFaultTest` now also checks `nyala_permits` after each fault.
