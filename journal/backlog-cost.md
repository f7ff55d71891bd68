# The cost of a query during a backlog

**Problem.** With the [inlining limits](inlining-limits.md), `peer` held 1,798 queries/s for 8 s with a p99 of 162 ms, but neither
that nor 1,665 for 60 s, although 1,665 needs only three quarters of the cores. It held 1,542, which was 1.67 times DuckDB's 926.

**The wrong guess** was that the rate follows the processor time of a closed loop with 32 or 64 sessions. On eight cores such a loop
answered 960 queries/s, and 400 sessions with open-loop arrivals at 750 to 1,150 queries/s got 400 to 860 answers a second. Once a burst had
built a backlog, each query cost up to twice as much, so the backlog stayed.

| Cause | Share of processor time in the backlog | Change |
|---|---:|---|
| Each running query woke every 5 ms to look for late workers | 12%, then 2.5% | The tick grows with the coordinator's attempts per processor, up to 40 ms |
| Each queued query woke every 20 ms, and searched the queue with two map lookups per waiter | 1.2 to 3.5% | Up to 200 ms in a long queue; no lookup for one role without a limit |
| G1 shrank the heap to 1 GB and grew it to 4 GB every minute, and arrays of 1 MB started marking cycles | 9%, then under 2% | The launcher keeps the heap, with regions of 8 MiB |
| The reader of each active session woke every 100 ms, through two threads | Up to 5% | One timer for all sessions |
| Large queries shared the threads, each with an instance per thread and all their hash tables | | The batch lane, and one instance per pipeline during a backlog |

The shares come from profiles on a shared machine, and the changes were not timed separately. With all of them the same eight cores
held 900 queries/s with a p99 of 585 ms, and were 12% idle.

**One instance per pipeline.** Each instance of a scan has its own partial aggregate, so 16 instances send up to four times as many
groups as 4. A pipeline now starts one instance while more queries wait than there are threads, and adds the others at the end of
a time slice when that has ended. The long lane does not count, so a short query beside long ones still gets every thread. With 16
sessions of one heavy template on four threads, in two simultaneous runs of each build, processor milliseconds per query were:

| Template | Before | After, with the bitmap filter below |
|---|---:|---:|
| `active_customers` | 137, 134 | 134, 121 |
| `costly_customers` | 121, 124 | 101, 100 |
| `operator_delays` | 353, 354 | 292, 263 |
| `service_costs` | 146, 157 | 125, 123 |
| `top_customers` | 200, 218 | 223, 198 |

On the whole mix, before the batch lane existed, the gain was within the noise of 2%.

## Other costs per query

| Change | Effect |
|---|---|
| Two deltas per loaded word | 1.37 to 0.87 ns per value in a microbenchmark |
| A bitmap filter skips clamping if the batch maps to consecutive bits | Not timed alone |
| The coordinator releases an ended attempt without its lock, which the reporter held while waking it | 1.5% of the samples were spinning |
| One reading of the thread's processor time per slice instead of two | 1% of the samples were in those readings |

| Not kept | Result |
|---|---|
| Selection through 64-bit masks, or unrolled by four | Equal or slower at pass rates from 50% |
| A young generation of 64 MB, to keep the 5.8 MB that a query allocates in the processor's cache | 20% more time |
| `-XX:-UseCountedLoopSafepoints` | Within the noise |
| A cache of file descriptors | Not built. It could save 2.4%, but would hide a deleted or replaced replica |
| Decoding small start messages on the control loop | Not built. It could save 1%, but loading a time zone reads a file |

What remains is flat: scans 30%, aggregation 15%, planning 9%, the transport 8%, and context switches 6%.

## Result

On 16 cores of an otherwise idle machine, with data seed 7, Nyala held 1,707 queries/s for 60 s and DuckDB 797: 2.14 times, against a target
of 2.2 ([all runs](../docs/performance-peers.md#freight-workload)). The time limit ended the comparison after one complete search of each
engine. In its second search Nyala had a p99 of 2.6 s at 2,150 queries/s, where its first had 5.4 s at 1,843. The cause of that
difference was not found; the first search may still have been warming up.

The comparison at the top had seed 2, and another benchmark on the other 16 cores. The build before the inlining limits held 1,372 queries/s there.

A cold cluster is overloaded by 1,100 queries/s for its first tens of seconds: p99 was 3.4 s on the idle machine, and 17 s with loads
running on a busy one, where one of 66,074 queries failed. Its error was not recorded.
