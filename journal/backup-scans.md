# Backup scans: late binding of files

**Problem.** Every file was assigned once, from loads a second old, and the only remedy for a late worker repeated the whole
query after 300 ms or more. On 250 one-core machines at 60 queries/s, the slowest scan of a heavy query ended at 381 ms of its
440, although a worker's share was 34 ms on average.

## Who accepts an output

| Option | Why not, or why |
|---|---|
| The coordinator confirms each sender | One more round trip, 3 to 30 ms, for every shuffle, late or not |
| One output per file | A worker's partial aggregate covers all its files. Forty outputs instead of one would multiply a sweep's rows |
| **Each receiver chooses, per sender, its stream or one whole group of backup scans** | Nothing changes while nobody is late |

The late worker's files have different other replicas, so a *group* of backup scans replaces it. The original wins with its first
frame and a group with its last. A backup's output is one frame per receiver, and it gives up beyond the credit window.

The first design also let a group win as soon as one member had filled its window. A failed member would then have had to fail
the attempt. Without that rule nothing ever depends on a backup, and its failures are simply ignored.

Two receivers of a shuffle may choose differently. That is right only if both executions produce the same rows, so with several
receivers the fragment must be deterministic. Each receiver adds up the count and a hash sum of the files behind what it accepted,
and compares them with the coordinator's.

A replaceable scan holds its first frame back until 512 KiB instead of 64, since that frame binds the receiver.

Not covered: a scan that joins with broadcast rows, and the receivers of a shuffle. They still need a second whole attempt.

## When to start one

All runs are on one fleet, whose machines differ in speed by a factor of three. Variants in one row group ran at the same time,
as separate drivers with different session settings, because the JIT's drift between consecutive runs exceeds most effects.
Each has only 16 to 26 heavy queries and 56 to 118 sweeps, so their p99 is a maximum. Answers were not checked in these runs.

| At 60 queries/s in all; p50 / p99, ms | Dashboard | Sweep | Heavy | All |
|---|---|---|---|---|
| No backups (on a build whose warm-up failed) | 59 / 295 | 227 / 554 | 556 / 1,210 | 51 / 436 |
| Backups at 1.5 times the peers' median | 60 / 254 | 216 / 854 | 580 / 1,191 | 52 / 522 |
| None of this entry or of `slow-and-hot-workers.md` | 46 / 258 | 185 / 953 | 462 / 1,071 | 39 / 427 |
| All of both; backups at 3 times the median, and 1.5 for the last 16th | 46 / 179 | 173 / 451 | 380 / 603 | 41 / 353 |
| No backups; the rest as in the row above (other restart, 23 tables per worker in a sweep) | 56 / 390 | 271 / 607 | 473 / 994 | 46 / 548 |
| Pull: a replica that has finished takes files at once, with no timeout | 51 / 336 | 386 / 1,026 | 561 / 954 | 46 / 595 |

**The wrong guess** was that stragglers among the scanners bound a heavy query. The first pair shows no gain, with 41 backup scans
per wide query. `EXPLAIN ANALYZE` then showed that the slowest scanner was usually a *receiver*, whose own scan shares a core with
the rows of 230 senders, and which no backup can relieve. See `slow-and-hot-workers.md`.

**Pull** (commit "Let replicas that have finished pull the files of the others") repeats up to half of a wide query's scans, since
half of the workers are always behind the median. It helped dashboards a little and made sweeps 40% slower. It was removed.

**Backups amplified overload.** At 300 queries/s a wide query started 83 of them, and the cluster shed reads for 20 s. The budget
charged a late worker once, although its group had about five members, each with a start message and a frame per receiver. With
timeouts twice as long and the short one only for the last 1%, 330 queries/s held with a p99 of 855 ms. The timeouts now grow
with the broadcast loads, and each member is charged. The gain of backups alone in a healthy cluster was not isolated beyond the
dashboards' tail; they are what keeps a frozen worker or a silent rack from costing whole attempts.

## Backups still collapsed a busy fleet

120 workers at scale 0.48, runs of 40 to 75 s, answers not checked. Sampling the loads every 2 s showed them at 40 to 130 most of the
time, and then at 4,000 or more on a few neighbours within 2 s. Every coordinator sent the files of a late worker to the same
neighbours, which became late in turn. The budgets were no limit: 120 full buckets hold 60 s of work.

| Variant | Rate | Backup scans in 45 s | Refused |
|---|---|---|---|
| As it was | 430 / 520 / 600 | 26,596 / 19,639 / not counted | 4.2% / 8.2% / 24% |
| `hedging = off` | 520 | 0 | 0, p99 1,191 ms |
| A backup costs the cube of the tail factor; loads fall at once when a backlog has drained. Just after a restart | 520 / 600 | About 600 | 1.4 to 2.1% / 2.6 to 3.5% |

Letting the load fall at once was **a wrong guess**: a weak worker looked idle, was filled again, and its load swung between 96 and
3,000. The slow decay is the only memory of such a worker, so it stays. The price stays too. Second attempts rose from 10 to 400
in those runs, so a busy cluster now starts them only for flagged workers.

## One rule without a price

With the n-th group at n squared, the budget bought about three groups, for the first late workers. A refused group used up one of a worker's two tries. And on three workers, a join that is slow everywhere took three times its processor time.

- The last tenth is late at 1.3 times the median plus 3 ms, whatever the load. Further deadlines follow at doubling intervals, without a limit. Three times the median, once half have delivered, stays for faults of more than a tenth.
- A worker that is pending or backlogged is excluded as a target, not merely avoided. **The first version** took a worker for healthy once its own backups had finished; the simulation found that.
- Each deadline probes the worker. If it has had half a processor and used twice its peers' time, the rows are the cause: its group is cancelled at the next deadline, and no second attempt starts.
  A worker with cold code looks the same, so it gets one group and no second attempt.
- A model of the fleet had no budget at all. We kept a linear one of 5% instead of 15%, because on six workers the last one is a fifth of the work. A group costs its estimate, or the late worker's measured time if that is more. A silent worker's group is free, so slow workers cannot use up the remedy for a frozen one.

Comparing processor time with elapsed time alone was rejected: a worker with a quarter of four processors would count as healthy.

| | Before | After |
|---|---|---|
| The real supervisors in simulated time, 100 workers of which 9 or 20 are very slow | 2,003 ms | Under 100 ms |
| A join whose rows are all in one part, three workers on four shared cores, eight runs: processor time over elapsed time | 2.4 to 2.7 in the four runs with backups | 1.00 to 1.02 in the five with backups |
| Its highest processor time over its lowest | 3.4 | 1.6, from the machine's load |

Twenty workers on four shared cores summed 200 files, one query at a time, with every answer checked. A query used about 14. Then five workers were stopped for 120 of every 240 ms. Three alternating runs of about 100 queries; the third before the change shared its cores with a test.

| | Before | After |
|---|---|---|
| Healthy: p50, ms | 40, 39, 46 | 37, 35, 39 |
| Healthy: backup scans per query | 0, 0, 0.13 | 0.24, 0.37, 0.09 |
| Healthy: reported processor time per query, ms | 46.0, 48.1, 48.6 | 46.2, 45.4, 46.7 |
| Stopped: mean, ms | 66, 61, 95 | 63, 60, 67 |
| Stopped: p90, ms | 159, 81, 180 | 87, 78, 164 |
| Stopped: backup scans per query | 3.7, 3.3, 4.1 | 4.1, 4.0, 5.2 |

**That shows no gain beyond the noise,** and no measurable repeated work while healthy. With so few late workers the old price was rarely the limit. The gain for wide queries, and whether loads that are seconds old prevent the collapse above, need a fleet.
The supervisor still ticks first at 15 ms and then every 5 ms or more, which delays the shortest deadlines.
