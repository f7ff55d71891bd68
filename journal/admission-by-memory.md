# Admission by memory alone, and the first steps toward one scheduling scheme

**Problem.** On 250 machines with four cores at 600 queries/s, `a268d96c` had a p99 of 7.7 s while the machines were 31% idle. Heavy queries waited 16 s for permits and then ran for 0.75 s; 6.9 ran at a time.
At 1,500/s the three holders of one file were the slowest workers of 95% of the sweeps. Three changes follow, one commit each. **None has run on separate machines yet.**

| Change | Commit | Parent |
|---|---|---|
| Thresholds in processor time | `4a1f3c26` | `5546ea21` |
| Admission by memory | `78fd0e82` | `235c8656` |
| [One rule for backup scans](backup-scans.md#one-rule-without-a-price) | `ff61ee20` | `78fd0e82` |

## Thresholds that assumed one processor

The scheduler divides a file's work by the worker's processors. Four thresholds that mean processor time were compared with that quotient.

| Threshold | Effect on four processors |
|---|---|
| The least work of a file that may be copied. It also ignored routed rows | No hot file was copied |
| The cost below which a read is never shed | Reads of four times that cost were exempt |
| The work below which an attempt hedges early under load | Attempts of four times that size did |
| The cost of a backup scan | It added elapsed time to processor time |

The real planner and scheduler placed 100 `segment_revenue` queries on 250 workers, with the hot file's replicas overloaded. Copies were used by 91, 91 and **0** of them on one, two and four processors, and are now used by 91, 91 and **89**.
Copies need 16 workers, so a slice of six cannot show the change.

The opening cost, the share of a copy and a cache holder's least share are elapsed times, and stay. Two assumptions remain for large workers: a query counts as long in the load after 1 s of processor time, and as starved only below one processor.

## Permits

Three rules lowered the throughput once a queue had formed. All are gone:

- A role's size class got no permit beyond one per thread and 48 MiB of state per thread.
- A waiting query held the permits of all workers whose names precede the one that it waited for.
- A query that had waited ran in the long lane.

| How to wait without holding | Verdict, by reasoning |
|---|---|
| Start again after a delay | Starves a wide query, and each try is a whole dispatch |
| Wait at the worker that refused, then try all | Starves it too: with two standing queues it is never first in both |
| That, and hold permits in name order after three rounds | A standing queue brings every query to the old behavior |
| Queue at all workers, and let nobody overtake | One slow worker's queue blocks all others, as before |
| **Wait at the worker that refused; the others defer the permit, and leave room for one deferred permit** | Built |

Workers order waiters by their owner's permits, and then by the coordinator's wall clock at the start of the wait. A wrong clock changes only that order. Idle workers agree on it, so there is no deadlock.
The room lasts for 5 s plus the time already waited. It thus doubles with each round, and an hour-long query on one worker does not idle the others.
A coordinator of 0.6 holds permits while it waits; it sends no time, and so precedes all deferred permits. A worker of 0.6 forgets the position.
Both new message fields can be ignored, so at first they had no feature level. A new coordinator's queries then starved. With two workers of each release and 32 sessions of large queries for 60 s, the old coordinators
answered 286 queries, each within 14 s, and the new ones 44, of which one waited until the load ended. Below `Feature.DEFERRED_PERMITS` all coordinators therefore acquire in the order of 0.6. The same load then gave 132 and 107 answers, within 20 and 22 s. Each is one run on two cores of a busy machine, so the totals do not compare.

In `PermitSimulationTest`, a query that needs 12 workers with a standing queue each now starts within five query durations; before, it did not. Twenty queries that wait for one worker hold nothing on the others.

**Shedding** needed no new signal. An admitted query that waits for a thread counts in the load, which a waiter for a permit never did. Seven heavy queries were a load of 175, and a full pool is 1,200 to 1,800, against a trigger of at least 1,500.
Below the trigger, the timeout of 15 s for a permit now applies, since the workers count as congested. This is calculated, and has a unit test only. The load counts queries, not their work.

### Measured: no gain on one machine, and one cost

A slice of six pinned four-core workers at scale 10, one of them slowed, ran 12 s at each of 700, 1,200 and 1,700 queries/s, three times alternately. **It was the wrong experiment.** Without an AOT cache the cold workers were overloaded from the start,
3 to 6% idle, and the host stole 1 to 23% of the time, less in each later run. The fleet's case needs idle processors beside a queue. No answer of 4,022 was wrong. In the first pair, 11 queries failed before the change and 3 after it; their errors were not kept.

| ms | Before | After |
|---|---|---|
| p99 at 1,200/s | 17,511, 13,243, 11,114 | 19,641, 14,347, 12,435 |
| p99 at 1,700/s | 23,490, 18,812, 18,903 | 21,094, 19,776, 17,444 |
| Heavy p50 at 1,200/s | 15,688, 11,657, 9,738 | 16,720, 10,932, 9,488 |
| Dashboard p50 at 1,200/s | 4,908, 2,818, 1,492 | 5,971, 2,652, 2,143 |

The removed bound came from [collector pauses](admission.md#the-cause-of-each-slow-probe), so we repeated that case: `bin/benchmark overload --rows 5000000` with 64 clients, on one worker with four cores and a growing heap of 8 GiB. The machine was shared, and runs alternated.

| | Before | After |
|---|---|---|
| Groupings, s | 9.0, 7.2, 7.8 | 7.7, 7.6, 9.5 |
| p99 of the short query beside them, ms | 151, 221, 183 | 271, 203, 327 |
| Joins, s | 7.1, 7.0, 7.1 | 9.0, 9.5, 6.5 |
| p99 of the short query beside them, ms | 52, 35, 67 | **473, 214, 124** |

**Short queries have a longer tail beside a burst of joins.** The likely cause, not confirmed, is again live data: the batch lane gives each admitted query its first 100 ms before an older one continues, so all build state at once. The remedy belongs in the run queue, not in a count of permits.

## What to do next

1. Run each commit against its parent on separate machines: 600/s from a cold start for the permits, 1,500/s without heavy queries for the copies, and 60/s and the peak rate for the backup scans.
2. **One run queue per owner, by deadline.** An older large query then ends before a newer one builds state. Accept it only if the table above returns to its left column.
3. **Shed by the median worker's queueing delay.** That sees admitted work by its size. It replaces most of `CongestionMonitor`, the permit timeout and the load in `LoadTrends.isBacklogged`.
   Placement needs it too: a worker with 150 waiting queries per processor is still in 40 of 40 sweeps.
4. **Move the unstarted files of a scan that feeds a shuffle.** Backup scans cannot help heavy queries, whose output exceeds the credit window, and still spend the budget on them. `ScanTracker`'s deadlines and probes can drive both.
5. Then delete the tail factor and the slow half of `LatenessDetector`. Only second attempts still use them.
6. Size classes and the measured-memory exception remain in `PermitQueue`, for fairness beside long queries. A lost round costs three messages per worker; if that shows, wait at the most loaded worker first.

## A livelock

`PermitSimulationTest` failed once in a rerun, because the client released its permits in the order of a hash table, which no seed fixes. With a fixed order, 3 of 470 seeds never finished.
Two queries of one role each held the permit of the worker that they had waited for. That permit counts toward the role, so each worker put another role's blocked waiter before the second query, and refused it.
Both then deferred, were granted the other worker, and repeated this. Their deferred permits kept all later queries waiting.

| Option | Outcome |
|---|---|
| Count only started queries in the order | Not built. One release could then grant several permits to one role in a row |
| Hold permits while waiting, after some rounds | Not built. It brings back the waiting holder |
| A random delay after each refusal, whose bound doubles from 1 ms to 500 ms | Chosen. All 931 seeds finish. Its effect on a saturated cluster was not measured |
