# Admission without a central queue

**Problem.** On four workers with 1 GB heaps, 24 of 32 concurrent groupings failed that each took 0.5 s alone, and eight long
scans kept a 20 ms query waiting for 30 s. A coordinator had one queue, whose bound said nothing about memory or other coordinators.

## Where large queries wait

These were compared by reasoning; only the last was built.

| Option | Objection |
|---|---|
| Slots for large queries on each coordinator | 250 coordinators with one query each still meet on the same workers |
| Workers queue the start messages, oldest first, and admit an older one beyond their capacity | No deadlock, but a partly started query holds inboxes, and its waiting workers look late to hedging |
| Ask every worker before the start | A round to 250 workers, 33 ms at the median, for every wide query, also on an idle cluster |
| Lock the workers one by one | 250 round trips |
| **Start at once; after a refusal, wait in name order** | Free without contention. A refused start wastes a few milliseconds |

After each grant the coordinator tries all later workers in parallel, and releases those behind the first refusal. A simulation
runs 100 queries over random sets of 12 workers, with cancellations, and with a killed or frozen holder.

**A convoy on 250 machines.** At 400 queries/s, wide scans queued for 27 s: each held permits on up to 249 workers while it waited for
the next. A worker that only scans a small share now needs no permit until the query grows there, and a worker frees its permit when its own
fragments end. A query that was refused after growing still needs permits everywhere, or its restart would wait for nothing.

## Estimates are wrong

The first version trusted the optimizer's class. 64 groupings of 200,000 rows with 320-byte values were all "short", ran at once,
and filled 512 MB heaps, although their accounted state spilled: each also had a 16 MiB inbox and batches in flight.

| 64 such queries, four workers, busy machine, one run each | Failed | Total, s | Collections on one worker, s | Slowest short query, s |
|---|---|---|---|---|
| Class by estimate only | 3 | 66.8 | 36.3 | 16.8 |
| A permit once a query holds 1/64 of the pool, and windows divided by the running queries | 0 | 17.1 | 5.4 | 0.9 |

The two changes were not measured apart. State that cannot spill needs one more step, since a permit reserves nothing: a query that the
pool evicts twice runs with exclusive permits. Only the pool's error leads there, not the query's own limit, so a query that can never fit
does not get to block the others.

On the coordinator, a short query stops counting after 100 ms, so that underestimated ones cannot fill the lane.

## Fairness

Order alone does not help when one analyst's queries hold every permit for an hour. A quarter of the capacity is therefore kept for a
role, or a size class, that has none. The old scheduler served long queries in turn, which gave 50 queries 50 shares.

Limits of roles are per worker. A count for the cluster would need an owner, and a round trip to it for every short query.

## Shedding after a rack fault

When a rack returned to the fleet, the backlog congested more than a twentieth of the workers for over 5 s, and 47 queries were
refused. Shedding now does not begin for 30 s after 4% of the workers changed availability. If it has begun it goes on, so that workers
which flap under overload do not switch it off. This has a unit test, and was not run on a fleet.

## Result

The overload benchmark of `docs/memory.md`, on the previous release and on this code, three runs each. The previous release did not
finish the later scenarios of every run within 55 s.

| 64 statements | Failed before | Failed now | p99 of the short query before, ms | Now, ms |
|---|---|---|---|---|
| Groupings | 44-47 | 0 | 1,212-1,926 | 141-194 |
| Joins | 38-48, with one false death (two runs) | 0 | 15,969-18,615 | 134-192 |
| Scans | 0 (two runs) | 0 | 2,298-3,475 | 185-1,776 |
| COPY | 0 (one run) | 0 | 734 | 184-213 |

The scans missed the target of 200 ms. They read 3 million rows and hold nothing, so they are short by estimate and never need a permit.
The likely cause, not confirmed, is that each stays in the executors' short lane for 100 ms: 64 of them on four threads are 1.6 s.

## Expressions, and the pauses of the collector

A call on values of variable width now counts as ten rows. One class by type was preferred to a table of costs per function, which every
new function would have to maintain. Such a query leaves both short lanes but needs no permit: a dictionary or a selective filter can make
the estimate far too high, and a lookup must not wait for a permit because it has a `LIKE`.

What remained was the collector. Four workers with 1 GB heaps, on a busy machine, one run each of the groupings, joins and loads; the last row also ran the scans:

| Heap | System time in young collections, s | In full collections, s | p99 beside groupings, ms | Beside joins, ms |
|---|--:|--:|--:|--:|
| Grows from 256 MB, and shrinks after full collections | 13.9 | 3.8 | 579 | 403 |
| Does not shrink, huge pages | 14.9 | 0.3 | 344 | 227 |
| **Touched at start** | 1.7 | 0.6 | 165 | 222 |

`nyala worker` already reserved its first gigabyte for this reason. The launcher now does so if the user has chosen the heap.

Three further changes were not measured apart. A permit counts the query's buffers in addition to its state, not the greater of the two,
so fewer queries have live data in a collection. The virtual thread that receives a `COPY` yields its carrier after each chunk. The benchmark
logs its 64 clients in before it starts the clock and gives them platform threads, since they shared the probes' carriers in the client process.

On an idle machine, three runs then had a p99 of 125, 140 and 97 ms beside groupings, 142, 100 and 92 ms beside joins, 457, 85 and 36 ms
beside scans, and 219, 144 and 181 ms beside loads. Two of the twelve miss 200 ms. The cause of the 457 ms is not known.

## The cause of each slow probe

`bin/benchmark overload --slow-millis 55` prints when each slow probe was due. We matched those with the workers' safepoint logs, the phases in
`system.queries`, and a wall-clock profile of the session threads, on a busy machine.

| Cause | Evidence | Change |
|---|---|---|
| Full collections of the parallel collector | 17 of the 20 slowest probes overlapped one to three, of 69 to 406 ms. A worker had one every 1.5 to 8 s. With 150 MB live it took 80 ms or more, mostly in marking and adjusting | G1 |
| Planning called `Thread.yield` | Planning of 1.7 ms took 39 to 86 ms in half of the slowest probes. The check for cancellation yielded 2 ms after its last yield, so once per statement. It dates from sessions on virtual threads | Only a virtual thread yields |
| Thread priorities had no effect in the launcher | It lacked `ThreadPriorityPolicy=1` | It sets that with G1 |
| Loads have no time slices | Beside 64 loads, decoding and encoding took 1,170 ms of one worker's profile and the probes' threads 471 ms | Nice 10. Small writes have their own threads, since they also queued behind row groups |
| With 8 GiB heaps, permits admitted all 64 queries | Young pauses of up to 1.1 s, and a p99 of 9 s | A bound on the state of one share |

Time slices over 8 ms of processor time were about 800 in a run, and did not explain a slow probe that we examined.

| Collector, 1 GiB heaps, load average 35 to 50, one run each | p99 beside groupings, joins, scans, loads, ms | Pauses |
|---|---|---|
| Parallel | 202, 290, 137, 239 | Full collections |
| G1, 20 ms goal | 131, 199, 199, 218 | Arrays of 512 KiB started a marking cycle twice a second, and class unloading took each remark to 15-60 ms |
| **The same with 8 MiB regions, no concurrent unloading, and priorities** | 139, 101, 102, 188 | At most 33 ms under the load |
| Shenandoah | 249, 140, 221, 249 | 21 degenerated or full |
| Generational Shenandoah | 233, 110, 89, 393 | Full collections beside loads |
| ZGC | 142, 259, 159, 507 | 334 allocation stalls |

The machine's load hid most differences, so the choice rests on the pauses. TPC-H at scale 2.5 on one worker had a geometric mean of 166 ms with Parallel and
169 ms with G1 at 1 GiB, and 172 and 171 ms at 4 GiB. A goal of 20 ms made an 8 GiB heap grow to 5 GB instead of 2.3 GB, so large heaps have 50 ms.

On an idle machine, two clusters side by side on 16 cores each, before loads were lowered to nice 10 and before the batch lane:

| p99, ms, three runs | Groupings | Joins | Scans | Loads |
|---|---|---|---|---|
| Previous release | 165, 125, 161 | 133, 90, 121 | 179, 35, 77 | 250, 230, 138 |
| G1, no yield, bounded state | 124, 75, 184 | 101, 56, 87 | 84, 42, 68 | 148, 222, 98 |
| With priorities too | 65, 69, 81 | 53, 102, 85 | 66, 46, 75 | 97, 108, 162 |
| The same with 8 GiB heaps, which grow | 632, 147, 115 | 428, 37, 63 | 24, 25, 28 | 104, 187, 362 |

The first 8 GiB run was the first use of that memory on a fresh virtual machine, and had pauses of up to 264 ms.

Lowering loads to nice 10 gained nothing that three runs can show: 143, 123 and 161 ms, together with the batch lane. Loads remain the slowest scenario.
