# Workers with many processors

**Problem.** At `a268d96c`, one worker on 24 processors answered 30% as many lookups as six separate workers on four each, and 43% as many small dashboards, while most of its processors idled.
Threads waited for `QueryHistory`, `TaskScheduler`, `MemoryPool` and `ExchangeService`. `bin/benchmark large-worker` repeats that comparison, also with 200 roles, prepared statements and `COPY`.

## The scheduler

A lookup has about seven tasks, and each took the one lock twice. Each choice visited all roles. The options were compared by reasoning; only the last was built.

| Option | Objection |
|---|---|
| A run queue per thread or per four threads, with stealing | Shares and the order of large queries would hold only per queue, and a short query could wait behind a long one while another queue serves its last lane |
| Always serve the owner with the least virtual time | With 400 analysts, lookups would no longer overtake sweeps ([fair-shares.md](fair-shares.md)) |
| **One run queue that most tasks never enter** | Chosen |

- A thread keeps its query for a whole slice of 2 ms, over successive tasks. The tasks wait in the query's own `QueryQueue`.
- A submitter takes an idle thread from a bitmap, and hands it the query. If none is idle, it appends the query to a lock-free list that the next choosing thread empties. So an event loop never waits for a query thread, which has a lower priority and may be preempted.
- While no query waits, a thread records its slice only if the lock is free. A first version would have let a role on 64 threads run up a debt meanwhile; the virtual time now follows a role that delays nobody.

`FairQueue` has one run queue per owner. Owners within their lead offer their first query per lane to an ordered set, and the others wait in a second set, ordered by the virtual time at which they may run.
A choice resumes at most two owners, since one light query can throttle all of them. Every 20 ms one pass forgets idle owners.

**The order within an owner is `QueryOrder`:** one key of lane and due time, and the periods that keep later lanes from starving. A deadline that is equal on all workers would replace `computeKey`, and delete the rest of that file. The former order is kept, with these differences:

| Before | Now |
|---|---|
| The long lane had its own shares per role | The virtual time alone decides |
| Its ordered queries took the slices that were due to them by count | They take three of four |
| The factor of the batch lane's delays was continuous, and each choice scanned the lane twice | It is an integer, and the pass of every 20 ms recomputes the keys when it has changed |
| A backlogged role of a group ran its queries oldest first within the short lane | They are in the batch lane, by their start |

## Memory

Grants of megabytes per query or thread would have made every threshold inexact by their sum, and need a protocol to take them back. Instead the pool's three counts are atomic, and a change holds only its query's monitor.
The pool's monitor is taken while revocations are due or running, for an eviction, and for the grants of working sets. Limits are as exact as before. A first version checked the overdraft of a quarter and then added to it;
a test with eight threads exceeded it at once, so the addition is now the check.
A review found a second race: an eviction subtracted the bytes of already evicted queries from the pool's count while they were releasing them, and so failed a further query. It now adds up the other queries.

The threads of one large query would still meet at its monitor every 32 KiB. A reservation's granule therefore grows to 1/256 of its size, which undercounts by less than 0.4%.

## History, exchange and admission

A statement holds its own plan and late reports, and ended ones go to two ring buffers. The inboxes are in 64 stripes by attempt id.

With those four locks gone, 99.8% of the lookups' lock wait was in `AdmissionController`: 131 s in 4 s, on six processors. It completed futures under its monitor, so the woken thread preempted the holder,
and then took the monitor twice to scan all waiters. It now wakes threads outside the monitor, skips waiters that are like their predecessor, and leaves timeouts to the periodic poll.

That was not enough for 204 sessions, which reached 0.48. The guess was a convoy: parked threads leave a monitor one at a time, each after the wake-up of an idle virtual processor.
A thread that finds the lock taken now leaves its change in a queue for the holder. A request spins until it has been applied, and parks only if the holder has been preempted. The run queue's lock spins first too.

## The fence

A worker that is its own witness ends a round at once, so each query had its own round on the one control loop. That took 36 µs on six processors, and would saturate near 27,000 queries a second; the large worker stopped at 24,500 with a third of its processors idle.
All requests that have arrived now share a round. The loop still wakes each session, which took about a quarter of its time.

## Figures

Statements a second on a virtual machine with 32 processors, with the AOT cache and every answer checked. **Each is one run**, of 6 s for `bin/benchmark large-worker` and of 12 s for pgbench, which sent the same lookups and dashboards.
Other work landed between the commits, including a cache of plan templates before `80d1cdae`, so compare the ratios and not the rates.

| Commit; client | Workload | One worker on 24 | Its busy processors | Six on 4 each | Ratio |
|---|---|--:|--:|--:|--:|
| `a268d96c`; pgbench | Lookups | 5,791 | | 19,212 | 0.30 |
| | Dashboards | 2,848 | | 6,643 | 0.43 |
| Before the combining lock and the shared rounds; the benchmark | Lookups | 24,506 | 16.5 | 26,813 | 0.91 |
| | with 200 roles | 14,344 | 10.8 | 29,907 | **0.48** |
| | prepared | 24,326 | 16.5 | 31,454 | **0.77** |
| | Dashboards | 11,890 | 21.3 | 9,237 | 1.29 |
| | with 200 roles | 11,204 | 20.5 | 11,136 | 1.01 |
| | prepared | 12,586 | 21.3 | 11,193 | 1.12 |
| | `COPY` of 100,000 rows | 265 | 17.4 | 250 | 1.06 |
| `80d1cdae`; pgbench | Lookups | 34,614 | | 27,563 | 1.26 |
| | Dashboards | 17,048 | | 17,095 | 1.00 |
| `80d1cdae`; the benchmark | Lookups with 200 roles | 25,898 | 19.5 | Not comparable | |

The small workers' first two workloads in the benchmark were probably still warming up, which flatters 0.91 and 1.29. The host withheld about 5% of the processor time during the last pgbench run.
The benchmark's comparison at `80d1cdae` reached its timeout before the large worker's first result, while the host withheld a fifth; the small workers had 19,326 with 200 roles and 21,908 prepared.
So the ratios of those two workloads **have not been measured since the last two changes**. The changes were not timed one by one, and the profiles are from six and seven processors.

**Left.** `Definitions.findRole` scans all roles by name for each query, 1.3% of a lookup at 200 roles. `TokenBucket` and `AttemptRuntime.retainCollector` have short worker-wide monitors, with 0.15% of the lock wait.
The partition count of aggregations and windows, the four steps of `SortedMerge`, `ShuffleSizing`, the exchange's windows and the spool's threads are still constants, and the planner assumes equal workers.
A heap above 31 GiB has started with its AOT cache, but its pauses have not been measured under load.

## The heap

The JVM reads the cgroup's limit, so `bin/nyala` asks it for the memory, which takes about 50 ms. Above 31 GiB references are not compressed, which needs a second AOT cache.
By default a worker takes such a heap only from 40 GiB, and at most 3 GiB per processor, since the pool is at most half of that.

The first large cache was empty, although the JVM exited with 0. The JDK's table of method types had 32,768 slots, which with 8 bytes each exceed the 256 KiB of an archived object. That cache is therefore trained without linked call sites, so lambdas are linked at their first use.
**The standard cache will meet the same limit** if the training run ever has over 24,576 method types; `bin/aot-cache` then fails.

## Pauses

The announced pause was 12 s per GiB of query state, a rate of one collector thread, so each worker with 2.5 GiB announced the maximum of 30 s. It is now divided by half of the processors, and counts at most the young generation as young.
Twice a recently measured pause raises it again, up to the figure for one thread. Measured pauses alone would miss the first full collection, and a freeze during a collection would count as one.
