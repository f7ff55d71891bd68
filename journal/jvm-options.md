# Collector and JVM options of a one-core worker

**Problem.** The first `fleet` run (250 machines of 1 core and 4 GiB, 60 queries/s) had a p99 of 16 s in its first minute
and 3.0 s in the next 30 s, although the query thread used only 10% of each core. A query that touches 250 workers
waits for whichever one is paused.

**Method.** Different options ran side by side on one fleet, by worker index, so they saw the same traffic. We counted how
often a worker of each group was the slowest node of a query on more than 150 workers, and read four workers' safepoint
logs per group. One run each; the machines differ in speed by a factor of two or more.

| 180 s from start, AOT cache, heap not pre-touched | Times slowest | Its mean time, ms | Total pause per worker, s | Longest pause, ms |
|---|---|---|---|---|
| Serial, 128 MB young generation | 93 | 849 | 7.1-12.0 | 235-522 |
| G1, 20 ms pause goal | 100 | 758 | 4.3-7.3 | 248-708 |
| Parallel | 75 | 692 | 3.8-5.0 | 628-769 |
| ZGC | 207 | 1,324 | 0.2-0.7 | 37-251 |

ZGC hardly pauses, but its workers were the slowest twice as often: it cannot use the cache's linked classes, and its
concurrent work takes the only core.

**The wrong guess** was that the pauses came from the live set or the young generation's size. The live heap was 30 MB. A
young collection took 3 ms when it promoted nothing, and 130 ms when it promoted 25 MB. The time went into touching pages
for the first time, which on a virtual machine also faults on the host.

| 150 s from start, 800 MB pre-touched, huge pages | Times slowest | Its mean time, ms |
|---|---|---|
| Parallel | 109 | 1,002 |
| G1 | 163 | 990 |
| **Parallel, compiler threads at nice 6** | 95 | 617 |
| G1, compiler threads at nice 6 | 94 | 926 |

With the same build, pre-touching took the total pause of a Parallel worker from about 4 s to 0.9 s, its longest pause
from about 650 ms to 92 ms, and the first minute's p99 from 17.7 s to 4.1 s. (That run also had no ZGC or Serial workers.)
The C2 compiler uses 20-29% of the core in the first 30 s, and lowering its priority moves that into idle time.

**What gained nothing.** The AOT cache alone left the first minute at 17.7 s against 16.0 s, in the run with mixed
collectors. Compiling sooner with C1 (`Tier3InvocationThreshold=30`) left planning at 12 ms against 11 ms.

**Choice.** Parallel, a pre-touched 1 GB initial heap with a 400 MB young generation, huge pages, and C2 at
nice 10. The initial heap is fixed, not a share of memory, so that several workers on a large machine do not each touch 30 GB.

## The reserved heap against the idle bound

An idle worker should take under 300 MB, which a pre-touched gigabyte cannot meet.

| Option | Result |
|---|---|
| Touch 1 GB at start and free it, so that the host keeps backing it | Touching 1 GB took 7.2 s, again at once 0.09 s, and after 6 s of waiting 7.6 s. The guest reports free pages to the host after 2 s. Useless |
| Shrink the heap when idle | Parallel and Serial do not go below their initial size. G1 does, but was slower on the fleet. Not built |
| No reserve | It gives up the gain above, and the warm-up still grows the heap: on one processor to 259 MB of private memory with 5 s of it, and to 394 MB with 40 rounds. `GCTimeRatio=9` or the serial collector keep 150 MB |
| **Reserve by default, with `NYALA_RESERVED_HEAP_MIB`** | A worker on its own machine keeps the gain. The launcher, which runs many, reserves nothing |

## Sizing 250 workers on one machine

The launcher's first rule gave each of 250 workers a 248 MB heap and both compilers, which exhausted a shared 125 GB machine.
13 workers with C2 ran beside 237 with C1 only, under the same 60 freight queries a second, with 177 MB heaps:

| | CPU in the 3 minutes | In the third minute | Private memory at the end |
|---|---|---|---|
| C1 only | 8.4 s | 1.7 s | 181 MB |
| C1 and C2 | 19.7 s | 3.9 s | 211 MB |

Each worker does a 250th of the work but compiles the same methods, so C2 had not paid for itself by then. The threshold of
four workers per processor is a guess; only 250 on 32 was measured. A run of hours may favour C2.

During imports, workers with one processor had 66 carrier threads each, since the JDK adds one for every virtual thread that
waits for an fsync. 250 times that is half of the machine's thread limit, so the launcher allows 15 spare ones.

## The first 10 s

**The wrong guess** was that the warm-up was too short. After 2,200 warm-up statements, up to 195 s of them, the first 10 s at 60
queries/s still had a p99 of 3.8 s. Most of the warm-up's time goes into planning, and real data takes other paths in the kernels.
Each row is one restart of the fleet, with 40 rounds:

| Change, cumulative | p99 of the first 10 s, ms |
|---|---|
| Query threads at nice 4, three carrier threads | 5,783 |
| Data connections opened ahead of need | 3,804 |
| A quarter of the workers each with C1 at nice 0, both compilers at nice 4, and C1 only | 3,318 |
| C1 at nice 0 and C2 at nice 10 on all | 806 |
| The same with TLS, and fewer shuffle receivers | 1,701 |

`CompilerThreadPriority` lowers both compilers. While a query ran in the interpreter, C1 had a fraction of the core, shared with
C2, and so could not end that. In the mixed run, over the first 12 s:

| Workers | Times slowest | Its mean time, ms |
|---|---|---|
| Both compilers at nice 10; half of these also ran a profiler | 57 | 685 |
| Both at nice 4 | 31 | 237 |
| **C1 at nice 0, C2 at nice 10** | 27 | 223 |
| C1 only | 24 | 156 |

In the next 33 s the counts were 128, 136, 67 and 60. C1 only would give up C2's speed for good. The JVM has no option for one
compiler, so `bin/nyala` calls `renice`. The 806 ms run also started faster (10 s against 22 s), probably because the host still
backed its pages, so part of that gain is not the compiler's.

## Threads that pass messages

A message crosses an event loop, a carrier thread and the query thread, and on one core each waited for the query thread's time
slice. Lowering that thread to nice 5 on a running fleet at 220 queries/s took p50 from 44 to 38 ms, and the p99 of lookups from
242 to 175 ms (one run each). It now has Java's lowest priority, which is nice 4. File I/O holds a virtual thread's carrier, and
one core has one carrier, so a daemon sets at least three; this was not measured alone.

## Young collections

Side by side by worker index, over 130 s that ended at 280 queries/s:

| Young generation | Total pause per worker, ms | p50 | p99 |
|---|---|---|---|
| **Adaptive, from 400 MB** | 626 | 7 | 104 |
| Fixed at 400 MB | 1,256 | 22 | 129 |
| Fixed at 800 MB | 1,116 | 58 | 168 |
| Fixed at 600 MB, tenuring after 3 collections | 428 | 7 | 89 |

Without the adaptive policy the metadata is copied between the survivor spaces 15 times. The last row is a little better, but a
fixed young generation would not suit a 30 GB heap. In a run of several minutes the old generation grows past the pre-touched
gigabyte before any full collection, and promotions then take 150 to 500 ms. That remains; `NYALA_RESERVED_HEAP_MIB` can cover
the whole heap, which was not measured.

## Garbage that grows the heap

That was confirmed at 500 queries/s on 120 workers. One worker's heap grew from 1.0 to 1.9 GB in three minutes with no full
collection, through more than 20 young pauses of 70 to 450 ms, and its page cache shrank to 0.6 GB. Pre-touching the whole heap would
cost that cache from the start. `HeapGrowthLimiter` instead asks for a full collection when garbage fills the old generation's
committed pages. It took 294 ms, once, on one of six sampled workers in 80 s of overload, and all six heaps stayed at 1.0 GB.

The same logs showed a full collection of 210 to 300 ms on every sampled worker within the same 30 s, because the compiled code had
reached `SweeperThreshold`. `bin/nyala` raises that. `small-query-path.md` has the later changes to the compilers' priorities.

## Five groups of workers on one fleet

By worker index, under the same traffic. Shares of the core are at 300 queries/s in the third minute; planning is a dashboard's median
at 60 queries/s in the second. One run.

| Options | C2, % | Query thread, % | Planning, ms |
|---|--:|--:|--:|
| The JVM's inlining limits | 16.6 | 15.2 | 9.2 |
| C1 only | 0 | 20.6 | 6.3 |
| No replay of the AOT profile | 14.4 | 15.3 | 9.3 |
| The same, and C2 thresholds five to ten times higher | 10.1 | 15.1 | 9.0 |
| **Less inlining** | 6.4 | 15.1 | 8.9 |

Higher thresholds made those workers the slow ones twice as often, since their kernels stay in profiled code. With less inlining on all:

| Tried | Result |
|---|---|
| A compiler directive that keeps the planner, the transport and the runtime in unprofiled C1 code | With the AOT profile, C1 took half of the core for minutes, apparently recompiling in a loop, and those 50 workers stalled the fleet. Without the profile, planning took 7.9 against 8.4 ms |
| C2 from 400 calls | Planning 7.0 against 8.0 ms, and 3.9 against 4.6 when warm, but C2 took 14 against 7% of the first minutes |
| No speculation in C2 | No gain |

Two pauses hit every worker in its first minute: a full collection of up to 560 ms when the loaded classes reached `MetaspaceSize`, and
young collections of 50 to 150 ms that copied the metadata until its eighth survival. `bin/nyala` raises the first limit and lowers the second.

## Full collections at the same instant

At scale 10 the limiter paused each worker for 350 ms about every 50 s, with 70 to 130 MB alive. Among 250 workers some were always paused, so every wide query met one.
A larger reserve would take page cache, and only lengthen the period. Instead the limiter now polls on a 2 s grid of the wall clock. At a poll whose index is a multiple of 2^k, it collects if its recent growth would fill the heap within 2^k polls.
Workers with different rates thus share instants without a message, at the price of up to twice as many collections. In the [model](load-oscillation.md#a-model-of-the-fleet-and-a-lower-gain):

| p50 / p99, ms | 60/s | Its sweeps | 130/s | Its sweeps |
|---|---|---|---|---|
| No pauses | 53 / 689 | 208 / 616 | 98 / 1,605 | 446 / 1,514 |
| Every 55 s (28 s at 130/s), unaligned | 67 / 904 | 442 / 869 | 161 / 1,967 | 731 / 1,766 |
| **Every 32 s (16 s), aligned** | 54 / 778 | 214 / 894 | 107 / 1,757 | 500 / 1,732 |
