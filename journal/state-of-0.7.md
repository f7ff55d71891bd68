# The state of the work on 0.7

The goals: 1,200 queries/s on 1,000 cores, workers with 64 cores, half the processor time per row, half the fixed cost of a query, and then streams, more SQL, long statements, JSON and object storage.
All testers and reviewers were models. Most local figures are from a machine with a load average of 40 to 100, so only those of a quiet machine or of separate machines are quoted here.

## By area

| Area | Done | Measured | Next |
|---|---|---|---|
| Rate and tail | [Deployment scripts](deployment-scripts.md); hot-file copies, [admission by memory](admission-by-memory.md), backup scans by one rule; shorter fence rounds | [64 machines](quarter-runs.md): p99 574 ms at 600/s against 4,002, but 1.5 to 3.2 s in the first minute. 1,200/s is not held. **Short queries have longer tails beside heavy ones than in 0.6** | The deadline in `QueryOrder`; one shedding signal; moving unstarted files; relays; an import of many tables in one statement; a live mix for the fence |
| [Large workers](large-workers.md) | `WorkerCapacity`; no lock in the history, the pool or the handoff of tasks; heaps above 30 GB | One worker on 24 processors against six on four, one run: lookups 1.26, dashboards 1.00. Before the last changes, 0.48 with 200 roles and 0.77 in the extended protocol | Repeat those two; formulas for partitions, merges, windows and shuffles; mixed sizes; the costs after two hours, and the soak |
| Time per row | [SIMD kernels](simd-kernels.md), [dense aggregation](dense-aggregation.md), [packed joins](packed-joins.md) | The mean query on three workers takes 0.73 of the time, and 0.77 with AVX2; the goals are 0.45 and 0.55. An earlier commit took 0.8 to 0.9 on 64 machines | The narrow scan; partial states in the exchange; text keys; writes; the peers' own formats. Repeat `operator GROUP_CLUSTERED_INTEGERS` on a quiet machine, where two of three runs were twice as slow |
| Fixed cost | [`QueryDriver`](query-driver.md), [`ScanSet`](scan-sets.md), [templates of small joins](plan-templates.md), [a warm-up through the protocol](restart-ramp.md) | Seconds 5 to 10 after a restart have 45 to 60% of the steady rate on four processors; the goal is 75%. The latency goals, and sparse queries beside the final warm-up, were not measured | Templates keyed by tokens, so that lookups gain; one request for a small query; the fence beside the execution; placement by replica sets |
| Leaks and wrong loads | All that were listed, [checked independently](leak-and-load-check.md) | | The remainders below |
| Releases | Fixtures of 0.6; [only 0.6 is a running peer](oldest-supported-peer.md); joins and aggregates across releases in `RollingRestartTest` | | The manual has 84,000 words, and must have 55,000 |

Not begun: Kafka and concurrent row changes, the cliffs and gaps of SQL, long statements, JSON and geometry, object storage.

## Open

| What | State |
|---|---|
| lake-1483, lake-1484, commit-716, catalog-37, security-1485, runtime-702 | Narrowed; the [known issues](../docs/known-issues.md) have the rest. Delta Lake's random prefixes and a repetition after a labelled rollback have no test |
| A session in an endless transaction, or of a locked directory account, outlives its credential | By design of the rule that no running load ends |
| runtime-1841, private certificate authorities | Fixed with tests, but not tried independently. 40 concurrent loads of very large structs had not finished after 300 s |
| Concurrent requests can exceed the limit of 500 queued queries; a corrupt manifest first met in a retry fails the statement | Found by reading; no test |
| The backoff of permits, which ended a livelock | Its cost at saturation is not measured |
| Under overload one role's lookups are refused as "exceeds its share" | Seen at 1,800/s on 64 machines |
| The standard AOT cache | Near a limit of the JDK on the table of method types; `bin/aot-cache` fails if it is passed. The training is 40% longer, and on a loaded machine nears its timeout of 5 minutes |

## What the reviews found

Each independent reader found a defect in new code or in a new check within half an hour, except that of the [kernels](fast-path-review.md), which found an older one.
The template cache returned wrong rows for a `WITH` query with two references, permits could livelock, and new coordinators starved beside those of 0.6. All are fixed, and none was released.
The warm-up had no such reader. [Changed tests](review-of-changed-tests-0.7.md) were reviewed, except `QueryOrderTest`, which replaced `RunQueueTest`, the rewritten `WarmUpTest`, and `PartitionListingTest`, which now holds a lock in place of a monitor.

## Formats

| What | Commit |
|---|---|
| Feature level 8, unreleased | 5a0fb726 |
| `SOURCE_RESTRICTIONS`, and table extension 82 | c7ad5dea |
| `SUCCESS_MARKER_LISTINGS` | 2036ec63 |
| `DEFERRED_PERMITS` | 5133e263 |
| View dialect 5 | 235c8656 |
