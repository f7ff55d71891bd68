# Runs on the fleet

`docs/performance.md` has the figures of `496f2330`; its single queries are of `04cd71cc`, and scale 10 is of `f9b07585`. Fleets differ, so only runs on one fleet compare well.

| 60 queries/s | Workers | p50 / p99, ms | Answers checked |
|---|---|---|---|
| `dbed90a` | 250 | 35.5 / 385 | No |
| `a41ae1f`, same fleet: backup scans, measured speed, file bounds | 243 | 36.0 / 338 | No |
| `d234b54`, scale 0.48: join routing, compiler priorities. The driver's round trip was 8 to 10 ms | 120 | 32.6 / 171 | A tenth |
| `04cd71cc`, minutes 2 and 3, and after 8 minutes | 250 | 32.0 / 287, and 25.1 / 227 | Yes |
| `496f2330` (`load-oscillation.md`), minutes 2 and 3, and after 7 minutes | 250 | 31.9 / 240, and 24.4 / 165 | Yes |

**The JIT decides as much as the design.** On `04cd71cc`, the p99 at 300 queries/s was 808 ms in minute 4 and 550 ms in minute 13, and
at 450 queries/s 1,977 and 1,152 ms. 600 queries/s in minute 7 had 8% refused. Heavy queries raised the others' p99 by 2.4 and 2.6
times, so their isolation has not improved, although they are half as long.

**Profile at 600 queries/s,** three of 120 workers, in seconds of about 36: compilers 5.2 to 7.6, the query thread 4.0 to 6.2, the
tunnel 3.5 to 4.0, one kernel worker of the virtual machine up to 10, virtual threads 1.0 to 1.4, request threads 1.1 to 1.3, event
loops 1.4 to 1.7, stolen 1.1 to 2.0, idle 12 to 15. Wide queries need every worker, so the weakest ones set the limit while a third
of the cores is idle. `load-oscillation.md` has the cause. That build held 450 queries/s (p99 1,152 ms) but not 520 (3,043 ms), had a
first minute of 618 ms after an import, and a worst p99 of 778 ms while a rack was cut off.

**An import right after the start overloads the cluster.** With 64 sessions importing at once, handshakes on the bulk lane timed out
after 7 s, the catalog changed its leader four times in 10 s, and one table failed five times, the last with 40003. Nothing was lost,
and it imported in 1.5 s later. [catalog-overload.md](catalog-overload.md) has the causes.

## Background work that all workers start together

On `496f2330`, p99 over 10 s at 300 queries/s rose from 300 to 1,511 ms exactly 300 s after a restart, and the idle share fell from 60 to
22% for 14 s, in virtual threads, data loops and handshakes. That is `compaction-delay`, after which every worker samples 32 footers of each
of its tables, since the samples are kept only in memory. The sampling is now paced. **That was not run on a fleet,** and the cause is inferred from
the time and the threads, not from a profile.

## Scale 10

| Run at 60 queries/s | Result | What it showed |
|---|---|---|
| First two | 13 to 14% refused; queries with 10 ms of work waited 14 s | The new batch lane was not served while only long queries competed with it. Scale 1 has none |
| Third | p99 9 s; drill-downs queued up to 6 s for permits | A join emitted more rows than its larger input. **The generator's ids overflowed above scale 1.7,** so all three runs had invalid data |
| Valid data; wide queries need no permit below 48 MiB a worker | p50 151 ms, p99 19 s, 20 timeouts. No drill-down queued | Two neighbors of a machine that had just been lost were the slowest in 89 of the 107 slowest other queries |

**Roofline.** By the medians of that run, the query threads need 5 cores for dashboards, 5 for drill-downs, 9 for sweeps and 29 for heavy
queries. At the third of a core that they get, 250 machines supply about 85, so the load should fit. Heavy queries are exactly 1% of the
traffic, so a p99 of 2 s needs nearly every other query below it, and some heavy ones too. On the idle fleet the two large groupings took 1.5
and 3.0 s. Not tried yet, in the order of their likely gain:

1. Heavy queries form a convoy: a waiter holds permits on most workers, and the slowest worker's long lane ends each query.
2. Partial aggregation by 10 million Zipf keys leaves 53% of the rows, and 220 x 249 streams carry them.
3. `HeapGrowthLimiter` pauses a worker for up to 800 ms about once a minute, so every wide query meets one.
4. Text keys from a join's build side are interned row by row: 9.5% of the query threads' time, on the invalid data.

In the first three runs the disk was no limit: 2 to 7 MB/s per worker, and no I/O wait. Six of 254 machines were lost in two hours. Three replacements with empty disks
restored their 24,000 files within 92 s of their start, and the fourth had three quarters by then.

# The runs before `dbed90a`

## 250 machines

Each worker is an AMD EPYC virtual machine with 1 core and 4 GiB, with default settings, which include TLS. Three catalog
replicas, the health service and the driver have their own machines. The network is tunnelled and uses the workers' cores,
and the machines differ in speed by a factor of two or more. Its floor for one round of messages is 4 ms at p50 to 16
workers, and 33 ms (p99 77 ms) to 250. Figures are from one run unless a range is given. The answers of these runs were checked, and none was wrong.

Commit `e1ae1cf` at 60 queries/s, for 120 s after the first minute, with no failed query:

| ms | p50 | p99 | Maximum | Floor, p50 |
|---|---|---|---|---|
| Lookup | 23 | 112 | 283 | 4 |
| Dashboard | 44 | 199 | 356 | 4 |
| Drill-down | 92 | 340 | 650 | 4 to 33 |
| Sweep | 162 | 713 | 943 | 33 |
| Heavy | 508 | 1,063 | 1,063 | 33 |
| **All queries** | **39** | **401** | 1,063 | |
| All queries in the first minute after start | 54 | 977 | 3,013 | |
| A sweep's last instance is runnable | 107 | 390 | | 33 |
| Load a partition | 143 | 445 | 932 | |
| `INSERT ... SELECT` or `OVERWRITE` | 333 | 953 | 953 | |
| `ALTER` | 36 | 64 | 64 | |
| A second worker reports a version that the first has shown | 8 | 34 | 34 | |

The row on instances counts the 284 of 308 sweeps that had 5,000 or more; the others avoided busy workers. Over four
restarts on nearby commits, the p99 of all queries was 360 to 429 ms, that of the first minute 977 to 1,196 ms, and that of the
last instance 251 to 390 ms. The workers restarted on existing data, with the page cache kept.

**TLS** costs little once the connections are open. Without it, one run had a p50 of 36 ms against 38 to 42, a sweep p50 of
148 ms against 157 to 188, and a p99 of 370 ms. Its first minute had a p99 of 520 ms.

### Higher rates

Over 60 s on commit `590a71b`, p99 is 503 ms at 120 queries/s, 663 ms at 200 and 1,475 ms at 300 (1,243 ms on `e1ae1cf`). At 350
the cluster refuses 1.6% of the queries. Wide queries wait for the most loaded or slowest machine, and from 300 queries/s
many heavy queries, 1% of the traffic, take over 2 s.

Offered 1,600 queries/s for 30 s, the cluster answered 660 to 1,130 a second, refused 28% of all queries with SQLSTATE 53000,
and marked no worker dead. It was back to normal 12 s after the burst, and 20 s after one of 1,750 queries/s on `590a71b`.

### Faults

The 60 s that begin with each fault, at 60 queries/s on commit `590a71b`. No read failed. The killed and the frozen worker had no
sessions. The delayed worker had, and the slowest query of the run took 12 s.

| Fault | p99, ms | Sweep p99, ms |
|---|---|---|
| One worker's packets are delayed by 3 s | 430 | 1,024 |
| One worker's disk is capped at 10 operations/s, and its page cache dropped | 438 | 1,002 |
| One worker runs a tenth of the time | 428 | 1,031 |
| A worker is killed | 277 | 343 |
| A worker is frozen | 348 | 883 |
| The health service pauses for 10 s | 414 | 1,137 |
| The health service is killed | 337 | 426 |
| All catalog replicas are killed; writes are refused | 339 | 412 |

A runaway join beside the mix fails alone, with SQLSTATE 53200, after 8 s. In the 15 s around it, the p99 of lookups rises from
105 to 426 ms, and that of all queries to 1.0 s.

## Other sizes

With rows in proportion to the workers, a query is as much work per worker at each size, so a constant rate is linear scaling.
The table and partition counts do not shrink. The smaller clusters ran 27 s per rate on commit `a0f5fa0`, and
only the answers of their highest passing rate were checked.

| Workers | Scale | Highest rate tried with p99 under 2 s | Next rate tried |
|---|---|---|---|
| 16, without cold tables and lookups | 0.064 | The other classes of 250 queries/s: 1.3 s | 300: 2.5 s |
| 64 | 0.256 | 460 queries/s: 1.7 s | 560: 3% refused |
| 250 | 1 | 300 queries/s: 1.5 s | 350: 1.6% refused |

`dense` runs 250 workers at scale 0.1 on one machine with 32 cores. On commit `0a297e7`, on a shared machine whose load average
fell from 330 to 120, 60 queries/s had a p50 of 45 ms and a p99 of 370 ms, with no failed or wrong query. The first 10 s after
the start had a p99 of 8.7 s, and 52 queries of the first minute were refused. Coordinators that have just started now refuse
nothing; `dense` has not been measured with that rule.
