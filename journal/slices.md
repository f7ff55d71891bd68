# Testing the fleet's scale on one machine

**Problem.** Scale 10 ran only on 250 machines. Local clusters differed from those in the collector, the thread priorities, the work per worker and
the price of the network, so they predicted little.

## Options for the network's price

| Option | Verdict |
|---|---|
| Network namespaces with a tunnel | Needs root, and costs what this machine's tunnel costs. Not built |
| A process per core that polls counters and spins | `/proc/PID/io` does not count `send` and `recv`, and the charge comes late. Not built |
| A switch in the transport | Test code on the product's hottest path |
| **A preloaded library that spins in the socket call** | Works for any release. It also drops packets by a socket filter and delays disk calls, without privileges |

15 ns a byte is the middle of the fleet's 10 to 20 ([shuffle-cost.md](shuffle-cost.md)). A round of 4 KiB requests to 250 peers took 33 ms there, which
leaves 35 µs for each of 500 calls. Both are derived, not fitted.

Workers start by `nyala worker`, not by the launcher, whose JVM options differ. A slice gets n/250 of the rows, gateways, lookups, partition
loads, appends and upserts, and the full rate of the other classes. **A wrong first version** kept two loads a second: their `COPY` took a third of the profiled workers' time.

## How well it predicts

| | Fleet | Here |
|---|---|---|
| Query threads' time at scale 1, ms: dashboard, drill-down, sweep, heavy | 19, 50, 714, 2,999 | 31, 77, 950, 3,000 (16 workers in their first minute, times 250/16) |
| Workers at scale 1: dashboard, drill-down, heavy | 9, 25, 175 | 7 to 15, 26 to 27, 172 to 250 (`freight plans`) |

No rate or latency has been compared on equal code. A slice lacks these:

- Width. A worker has 15 peers, not 249, and n/250 of the customers, so partial aggregation leaves 20% of the rows instead of 53%.
- Machines of different speeds, stolen time, and the fleet's round trip of 2 ms.
- Disk reads. All files fit in one page cache, so `slow_disk` slows only writes.
- It overcharges coordination, since each worker coordinates 250/n times as many queries. That matters at scale 1, and little at scale 10.

## Where a worker's time goes

16 workers, in percent of a processor, with `--free-compilers`. The first column is seconds 18 to 25 of an overload of 6e1d1183 on a quiet machine. The second is seconds 20 to 55
of a later commit on a shared machine.

| | Scale 1, saturated | Scale 10, 150 queries/s |
|---|--:|--:|
| Query threads | 41.0 | 28.8 |
| of which in the kernel: opening and reading files, waking threads | 4.6 | 2.2 |
| Control loop: starts, reports, probes, the fence | 15.6 | 5.2 |
| Data loop: rows and credits | 10.9 | 12.2 |
| Sessions: planning, scheduling, supervising, results | 12.7 | 3.4 |
| Virtual threads: decoding starts, reading from clients | 3.5 | 1.4 |
| Collector | 4.1 | 1.3 |
| Compilers, on other processors | 42.2 | 16.4 |
| Across all threads: the kernel | 10.7 | 4.7 |
| Across all threads: the charge for 1,796 and 606 socket calls a second | 6.3 | 2.1 |
| Across all threads: the charge for 5.6 and 6.1 MB/s | 8.4 | 9.2 |

The compilers fall to 3% in minutes 2 to 4 at 25 queries/s. At scale 10, bytes are the largest cost outside the query threads. On the fleet, streams come next:
`freight plans` counts 685 for the mean query, each with at least four socket calls, or about 100 ms beside 800 ms of the query threads.

## The regression at saturation

One overload of 32 local workers had a p99 of 12.5 and 17.4 s on 6e1d1183, and 6.9 s on 6b86ebf8. We offered a slice of 16 workers at scale 1 5,000 queries/s from 400
sessions, alternately on a quiet machine, and checked 2% of the answers.

| | 6b86ebf8 | 6e1d1183 |
|---|---|---|
| Answers in 55 s | 33,684, 33,129, 34,379 | 32,430, 34,330, 31,901 |
| Control loop, % | 15.1, 14.7, 15.0 | 15.6, 15.8, 15.4 |
| Sessions, % | 12.3, 11.9, 11.6 | 12.7, 12.6, 11.9 |
| A dashboard's fence, ms | 1.2, 1.1, 1.2 | 1.5, 1.3, 1.4 |

Peak throughput is 4% lower at the median, and the ranges overlap. Only the control loop and the fence differ beyond their ranges; the responsible commit was not found.
In an open loop the backlog grows with the rate minus the capacity, so at 4% of overload, 4% less capacity doubles the p99. That would explain the
observation, but its workload was not run again. `ProfileCollector`, which is new, rebuilds a whole profile for each late report; it was not among the costs above 1.3% of a profile.

## Loading `dense`

64 workers had imported 40% of the tables after 16 minutes. On ext4, the first 200 tables took 43 s to generate, and their 1.9 million directories filled 9 GB.
The listing then spent 80% of its thread's time in one fsync for each hard link, all on one disk, and 61% of the walk looked for table formats in each directory.

On a tmpfs and 16 cores of a machine with a load average of 220, the first 200 tables took 115 s, and 1,400 tables with two thirds of the files 203 s. The others
went at 25 tables a second, since every import asks all workers three times. A flat layout was rejected: files would have to contain their day, and the pool would grow eightfold.

A second run, on all 32 cores with C1 code only, beside other work, was stopped after 380 s with 5,400 tables. Small tables went at 30 a second.

On commit `2cd6c35b`, an idle machine with 32 cores and a tmpfs, one run took **301 s** after the cluster's start, which just misses the aim of five minutes. Small tables went at 90 a second. That build
[lists less](import-speed.md#thousands-of-tables) and loads in 5 groups instead of 60, but the earlier runs shared their machine, so the gain of each is unknown. What remains is the cost per table and worker: a listing, a link request, a request to take the sources, and the deltas.
