# The memory of sessions

**Problem.** A model tester filled a heap of 600 MB in five ways with 270 to 600 ordinary sessions, against a limit of 1,000: by file lists, running queries, slow readers, idle cursors and queued plans
([runtime-706](bugs/runtime-706-uncharged-file-lists.md) to 710). Each holder was small for one session, and so had been left outside the pool.

## Plans

These were compared by reasoning; only the last was built.

| Option | Objection |
|---|---|
| File lists as views of the manifests | Every pass over the list decodes it again, and schedules and splits remain |
| Charge a plan after it is built | 300 sessions build theirs at once, and a session that then waits already holds the memory |
| Bound the sessions that plan at a time | Planning can block on an index or a store, and the bound would delay every small statement |
| Wait in the existing queue of `statements` | It is in arrival order, so one group's backlog stops all roles. Statements that wait while they hold a part can deadlock |
| **Reserve as the plan grows, from a quota that is fair to groups** | The estimates are constants per character, column, expression and file |

`FairQuota` gives a group more only while it holds no more than is free. One backlog then takes half, n backlogs that grow together take n/(n+1), and some room is always left without a fixed partition.
A statement reserves in steps, so all holders can be waiting. One account at a time may then exceed the limit, which bounds the total by the limit plus one statement.

A statement can plan several times, and the count includes discarded alternatives. So a session holds the largest count of one snapshot, not their sum, and at most 9/16 of the quota.
A plan that really is larger is undercharged, but runs alone.

A tester of the fix found three cases in which the holders wait for a lock or a client, and so delayed others without need:
[runtime-931](bugs/runtime-931-lock-waiters-delay-reads.md), [932](bugs/runtime-932-paused-exports-delay-results.md) and [935](bugs/runtime-935-lock-holder-waits-for-memory.md).

## Result

Live heap that no quota covers, per session, with 100 sessions and a heap of 400 MiB (`SessionHeapTest`). These are single runs, and a negative figure is an overestimate of the charge.

| State | Before, MB | After, MB |
|---|--:|--:|
| Idle cursor, or a result that nobody reads | 1.7 to 2.1 | 0.03 and 0.16 |
| Queued, with 8,000 files, a list of 10,000 values, or a wide view | 0.4 to 1.3 | -0.22 to 0.11 |

The tester's five scripts exit with 0 at 600 MB. They also do with 2 GB and 990 sessions, the first on 100,000 partitions, and no worker exited.

The freight `baseline` ran once before and once after, with four workers at 40 queries/s for 30 s, on four cores of a machine with a load average of about 80. "After" includes all other fixes of release 0.6 until then.
The runs show that nothing is refused; they are too noisy to show a cost.

| | Queries | Failed | Wrong | p50, ms | p99, ms |
|---|--:|--:|--:|--:|--:|
| Before | 2,064 | 0 | 0 | 33.7 | 362 |
| After | 2,010 | 0 | 0 | 36.6 | 208 |

**Left.** A burst through many coordinators, which filled the few holders of one file, was fixed later ([runtime-900](bugs/runtime-900-burst-on-the-holders-of-one-file.md)). No fleet has run these changes.

## Later leads

| Lead | Result |
|---|---|
| The plan of an unexecuted portal; the unchecked rows of an `INSERT` | [runtime-1442](bugs/runtime-1442-uncharged-portals-and-keys.md) |
| Statements at the limits through `pg_dump` | [load-1443](bugs/load-1443-policy-gains-parentheses.md) |
| Cache hits skip admission | No defect was found. A cached result has at most 1 MiB, and goes through the result spool. 900 sessions each sent a query with such a result three times, and did not read it for 5 s. On a heap of 400 MB all 2,700 had their 1,000 rows, with 0.75 s of collections. A slow or blocked spool disk was not tried; hits would then queue up to 1 MiB per session |
| A refresh of 1,280 footers of 4.6 MB takes 333 s | Not repeated. It parses 5.9 GB of metadata one footer at a time, which is the recorded cost of [lake-707](bugs/lake-707-refresh-exhausts-heap.md), and breaks no promise |
