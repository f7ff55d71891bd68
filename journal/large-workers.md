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

The threads of one large query would still meet at its monitor every 32 KiB. A reservation's granule therefore grows to 1/256 of its size, which undercounts by less than 0.4%.

## History, exchange and admission

A statement holds its own plan and late reports, and ended ones go to two ring buffers. The inboxes are in 64 stripes by attempt id.

With those four locks gone, 99.8% of the lookups' lock wait was in `AdmissionController`: 131 s in 4 s, on six processors. It completed futures under its monitor, so the woken thread preempted the holder,
and then took the monitor twice to scan all waiters. It now wakes threads outside the monitor, skips waiters that are like their predecessor, and leaves timeouts to the periodic poll.

## The heap

The JVM reads the cgroup's limit, so `bin/nyala` asks it for the memory, which takes about 50 ms. Above 31 GiB references are not compressed, which needs a second AOT cache.
By default a worker takes such a heap only from 40 GiB, and at most 3 GiB per processor, since the pool is at most half of that.

The first large cache was empty, although the JVM exited with 0. The JDK's table of method types had 32,768 slots, which with 8 bytes each exceed the 256 KiB of an archived object. That cache is therefore trained without linked call sites, so lambdas are linked at their first use.
**The standard cache will meet the same limit** if the training run ever has over 24,576 method types; `bin/aot-cache` then fails.

## Pauses

The announced pause was 12 s per GiB of query state, a rate of one collector thread, so each worker with 2.5 GiB announced the maximum of 30 s. It is now divided by half of the processors, and counts at most the young generation as young.
Twice a recently measured pause raises it again, up to the figure for one thread. Measured pauses alone would miss the first full collection, and a freeze during a collection would count as one.
