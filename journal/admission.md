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
