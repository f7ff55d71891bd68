# Instances, time slices and memory

## Problem

A query may ask for 20 instances of each fragment on a one-core worker, a lookup must not wait behind a large join, and
the size of an exchange or a series is unknown when its pipeline starts.

## Decisions

These were reasoned, and checked by tests of behaviour. No alternative was built or timed.

- **Surplus instances run last.** With one queue, round-robin would let all 20 instances take rows, and each would build
  its own hash table and emit its own groups. Instances beyond the thread count wait in a second queue of their query, so
  they find the input exhausted and create no operator.
- **Priority is a due time,** the time of queueing plus four times the query's CPU time, capped at 400 ms. Strict
  shortest-first would starve long queries under load, and a cap needs no separate ageing pass.
- **Instance counts grow.** An exchange starts with one instance, and a running instance adds more at the end of a time
  slice if enough rows have arrived. A small query stays one task per pipeline.
- **A pool thread that submits one task wakes nobody,** since its own task usually ends next. The pipelines of a small
  query therefore run on one thread. The cost is a delay of up to one slice when the submitter does go on.
- **Operators hand over one batch per step** instead of calling the next operator. A join that multiplies its input can
  then yield, be cancelled, or wait for credit between any two batches.
- **The largest query fails, not the one that asked last.** While it stops, the pool may be exceeded by a quarter.

## What the profile showed

On the freight workload (four workers, scale 0.02, 300 queries/s, no AOT cache, busy machine) a query cost 3.2 ms of
CPU. The JIT compiler took 41% of that, scans 14%, other operators and exchanges about 17%, and parsing and planning 8%.
Compiling fragments into pipelines took 1.0% and the scheduler 0.7%, so neither was tuned further. The profiler was
attached to running JVMs, which may itself have caused some of the compilation.

## Garbage collector

TPC-H at scale factor 10 and three queries with large state, three passes, four workers with three threads and 4 GiB
each, load average about 145 on 32 cores:

| Collector | Worker CPU, best pass per query | Pauses in all | Mean young pause | Full collections |
|---|---|---|---|---|
| Parallel | 93.0 s | 20.9 s | 81 ms | 5 |
| G1 | 90.3 s | 13.4 s | 33 ms | 0 |

In a profile of a grouping with millions of text keys, the Parallel collector spent 32% of all CPU copying arrays that
were still in use. Transparent huge pages changed nothing (55.8 s against 55.5 s of CPU on TPC-H). A fixed heap with a
tenuring threshold of 1 was expected to halve the copying, and was worse in its one run (11.2 s of pauses against 7.3 s).
