# The history checker

## Problem

Each module had fault tests of its own, but nothing compared what real clients saw under overlapping faults with the six
promises. The checker was written from the promises and the docs, by an author who had written none of the engine.

## Design

- **Every write adds its id to a set that only grows.** A load, an append, a read-modify-write `INSERT OVERWRITE` and an
  `ADD COLUMN` all fit. Each read also returns `metadata_version()`, so no search for a linearization is needed: sort the
  reads by version, and require equal sets at equal versions and supersets at later ones. A general linearizability checker
  was not tried; it would not use the versions, and would not see partial rows.
- **Each write has the same row count and sum.** The client groups result rows by these two values and stores the ids as
  ranges, which loses nothing and keeps a read of 1,000 writes to one short line.
- **Partitions come from a TCP proxy**, which needs no privileges and so runs in CI. Nodes listen on 127.0.0.1 and advertise
  127.0.0.2, and the proxy learns the initiator from the handshake. Unlike lost packets, a one-way block leaves the other
  direction flowing for good, which is the harder case for a failure detector. Network namespaces were not tried.
- **Dispatch records carry a time.** The first version logged only "sent to X". A death and a start are logged by different
  threads, so the order of lines proves nothing. A start now has the time just before the sender read the view, and a death
  the time just after the view was published.
- **A disk is destroyed only if every data file on it is on another worker's disk**, which the injector sees by listing the
  directories. Asking the cluster would trust the code under test.
- The constant table first had 24,000 rows. A shuffle of less than 2 MB goes to one node, so no join was repartitioned
  between workers. It now has 360,000.

## Planted bugs

Each is a patch to a scratch copy of one or two classes, put first on the class path for one run of 15 to 60 s.
`HistoryTest` keeps a corrupted history for each rule.

| Promise | Patch | Faults | Violations reported |
|---|---|---|---|
| P1 | `FragmentScheduler.assignFiles`: a retry skips the files whose first replica is on an avoided worker | 7 kills and restarts | P1 11, P2 3, P6 1. The first: a join of 60,000 rows instead of 360,000 |
| P2 | `getFencedSnapshot` returns the local snapshot if it has the session's version, without asking the witnesses | 9 partitions and freezes | P2 14 |
| P3 | The same, and `SessionFence` asks for version 0 | 15 partitions | P3 1 ("version 281 follows version 298"), P2 6 |
| P4, dispatch | `ReplicaChooser` and `Attempt.sendStart` ignore the dead state | 9 kills | P4 64 |
| P4, hang | `Attempt` neither watches its connections nor checks the membership | 11 kills | P4 1: a statement ran into the client's timeout of 75 s |
| P5 | `getFencedSnapshot` fails while no catalog leader is reachable | 3 outages | P5 45 |
| P6 | `FileResolver.checkFingerprint` accepts every overwrite | 5 freezes | P6 14, P2 86, P3 23 |
| P1, producers | `AppendBatch` omits its members' sequence records | 7 of all kinds, in 90 s | 7 writes of producers were doubled, so the workload does share commits |
| P1, abandoned commits | In the same run, a quarter of the sessions delay an append by 6 s and commit it without any check of their client | | 5 writes were doubled beside their reload. With the row above, P1 212, and P6 20 that were not examined |

The first run with the hang passed: in its 25 s the schedule killed only services. A short run proves little.

## What it found

**A catalog replica whose disk had been full once could stop all writes for good.** Two of the first six runs of several
minutes hit it. After one failed write Ratis refuses all later ones ("Log already failed") but stays alive, so the supervisor
never reopened it. When another replica was then restarted, no leader served for the 120 s that the checker waited, with
two intact replicas up. No data was lost. The state machine now reports `notifyLogFailed`, and the log is reopened. Both seeds then
passed, and so did a run of 58 full disks and restarts.

**One rule of the checker was wrong, and was changed.** It ended a fault when all nodes served again, and then reported two
reads with `max_query_attempts = 1` that failed with "it is missing", within 2 s of that. A worker with an empty disk serves
once its metadata is current, and restores its files meanwhile; an attempt that reads a missing replica fails by design,
and no read with retries failed. This reads "catches up before it answers" as being about metadata, not files.

The first replacement made every fault of a round last until `nyala_damaged_replicas` was 0 everywhere, and 1,037 faults
passed under it. A separate review rejected it: the longer intervals also excused failed reads with retries, failed writes
and missed deadlines. Faults now end where they did before. A separate interval records the restoration of a worker with an
old or empty disk, with one 60 s deadline, and excuses only a read without retries that names a missing file on that
worker. Seeds 21, 51-54 and 61-66 were run again under that rule: 517 faults, no violation.

**A review of that code**, by a model that had not written it, found the rule to be as described. Its excuse is needed: the
design makes a missing replica fail the attempt, and a session without retries has asked for that error. But three things
around it were looser than the promises, and are now strict:

| Before | Now |
|---|---|
| A restoration lasted until every worker reported no damaged replica | Until the worker with the replaced disk does |
| While a fault lasted, any error was excused. "Relation does not exist" from a coordinator with an empty disk would have passed, and so would a missing file on a worker that was only killed | Only the SQLSTATEs that a fault can cause, also in `external` runs. A missing file only on a worker that has lost its disk |
| A write could take 24 s longer than a read | The same 15 s per fault; see [write-deadline.md](write-deadline.md) |

The rule still trusts the worker's own gauge for the end of its restoration, up to 60 s, and cannot tell whether a missing file
was written before the disk was lost. In seed 101, restorations lasted 0.05 to 1.3 s.

Seeds 101 and 102 (131 faults) passed. Seed 103 found two statements of a cut-off coordinator that took over 15 s, one of which
the former rule would have reported too. After the fix it passed, with 101 faults.

Not findings: one run reported 15 late or failed statements while another job had exhausted the machine's memory (load
average 820), and one ended early because the injector listed a directory that it had just erased.

## An independent check

A model that had written none of the code listed the promises of the docs, and ran the checker on new seeds.

| Commit | Seeds | Faults | Successful reads | Acknowledged writes | Violations |
|---|---|---|---|---|---|
| `2e85205` | 7001-7003 | 167 | 25,114 | 5,432 | 0 |
| `648e7d4` | 7011, 7012 | 270 | 43,526 | 9,408 | 0 |
| `dc48fbc` | 7021-7026, 7031-7036 | 599 | 69,566 | 17,340 | 0 |

The last row ran at a load average of up to 160. Its failed reads were 343 with 08006, 184 with XX001, 16 with 57P03 and 3
with 53100. The last were reads without retries beside a full disk, which the docs had not mentioned.

**The checker sends no `COPY`, `TRUNCATE`, `DROP PARTITION` or `REVOKE`, and rarely outruns the metadata log.** So in
seeds 7002, 7003, 7012, 7025, 7026, 7034 and 7035 a scratch script ran further clients on the same cluster. It is not in the
repository, and was not tested against planted bugs. It found no violation. At `dc48fbc` it sent 16,556 statements:

| Successful statements | Checked |
|---|---|
| 1,018 small and 52 large `COPY` | Whole and exactly once if acknowledged, absent if failed |
| 1,290 increments of a counter by `INSERT OVERWRITE`, from two clients | No lost update, although the row count never changes |
| 152 commits of an overwrite, `TRUNCATE` or `DROP PARTITION`, held open for up to 22 s | The exact rows, and no 40001. Compaction ran inside 89 such transactions, failed ones included |
| 406 reads under `REPEATABLE READ`, 302 of a cursor over a new table | Equal results; every row |
| 1,047 `GRANT` and `REVOKE` | In effect at once on a random worker |
| 1,914 views of 500 KB | Nothing; they force catalog snapshots, and make absent workers copy the whole state |

**One defect, found by reading and confirmed on real processes.** A worker searched for missing replicas at its start and 20 s
later. After `BEGIN; INSERT`, the loss of a worker's disk, and `COMMIT` 25 s after its return, 12 of 60 replicas stayed missing
while `nyala_damaged_replicas` was 0 and `live_replica_count` 3. Only a scan or the next inventory, 15 minutes later, would have
found them. The search now repeats until the writes that were open then are closed, and the same steps restored them in 12.5 s.

These held in single trials on five workers at `648e7d4`: corrupt replicas, a 10 s pause of the health service, reads and writes
without both services and without three witnesses too, two frozen workers, three erased catalog disks, a restored backup, a rolling
restart and a removal under load, a labelled load whose coordinator is killed, an import whose source disk is lost, the memory
limit, and the release of fragments after a cancel or the loss of the client or coordinator. At `dc48fbc`, 750 concurrent queries
on one coordinator gave 241 right answers and 509 refusals with 53000, all within 34 s. With 500 clients on 44 workers
that shared 8 cores, 578 reads were right, 6,418 were shed, no write failed, and reads succeeded again 5.3 s after the load.

Every change of the checker's rules since release 0.1.0 is stricter. The bound of 1,500 B/s on a worker's membership traffic
had been replaced by one of 3 KiB/s on all its control traffic, and is now asserted again. The fingerprint that lets an
overwrite ignore compaction misses a conflicting change of equal row count with probability 2^-28, where it was 2^-64.

## Combined faults

A second independent check followed the [recovery rule](recovery-rule.md), by a model that had written none of it. A round now
builds the order that independent draws never produce: nodes lag, commits land on the fewest holders, those lose their disks during
an outage, and everything returns in a random order. The witness set can shrink to three, so the budget allows one catalog disk
with any number of worker disks, or several catalog disks with one, and at most two of them old.

- **A last replica is put back on the replaced disk.** Turning the fault into a kill, as before, would have cancelled most rounds with
  three worker disks. The decision and the replacement needed one lock, or two workers would each have relied on the other's copy.
- **The foreign cluster has the same names, secrets and tables,** so only its id keeps it from answering.
- **XX001 is excused** only while the named worker has a lost disk and another worker has a fault. The excuse for the time of
  restoration was first removed altogether. Then in seed 8003 all three members of a set lost their disks, and reads failed for 1.4 s
  after the round, until a former member had supplied the files. The excuse is back for rounds with three or more worker disks only.
- The first runs with the query cache had no hit for a whole result, because `metadata_version()` is part of the key. One client now
  reads without it. The report prints such counters, so that a mechanism which did not run shows.

### Defects

Eight of the first 15 seeds failed. Each ran again after the fix, except 8004, whose history was checked again.

| Found by | Defect | Fix |
|---|---|---|
| Seeds 8002, 8003 | **Acknowledged rows were erased without any fault.** A transaction read a table, another rebuilt it by `DROP` and `RENAME`, and the first then emptied the new table. First reads were kept by table id | A removal also fails if the transaction read another table under that name |
| Seed 8002 | **The catalog never served again** after two replicas had set their logs aside, or lost their disks. Ratis ignores votes from empty logs once the candidate knows of a commit. The simulation's plain Raft has no such rule, and earlier tests had restarted the intact replica before its first snapshot | `RaftLink` removes the last entry from a vote. `VotingGuard` already makes that vote safe |
| Reading, then the simulation | **Files of a committed write were deleted,** and **a write id was handed out twice** | [durable-bookkeeping.md](durable-bookkeeping.md) |
| Seeds 8003, 8014 | A table was unreadable although a running worker had the file: a former member of its set, or the target of an unfinished move. It would have been handed over only after the grace period, or at the next reclamation | Restoration asks former members, and four other workers per retry |
| Seed 8012 | Spilling to a full disk gave 58030 | 53100 |
| Seed 8012, second run | A worker with an old disk got the scan of an earlier version's file that it lacked. A file that was replaced during the restoration stayed missing for 15 minutes | Such files are suspect like any other, and restored after the current ones |

Two failures were mistakes in the new checker code: it polled a removed worker (8001), and it counted an outage of two workers as
one worker's fault (8004).

**Two situations within the fault budget need an operator.** Neither loses anything, and the checker now follows the documented
procedure, only after the faults that can cause them. Both situations
were [later removed](recovery-without-operator.md), and the checker's procedures with them.

| Seed | Situation | Why the cluster cannot decide |
|---|---|---|
| 8008 | Two empty catalog replicas joined a foreign one, and all workers halted | To those three it is that cluster after the loss of two disks |
| 8013 | An old catalog disk brought back version 5931, an unacknowledged commit that an earlier recovery to 5930 had lost | No history is discarded automatically |

The joint simulation, from first seed 500,000, passed all 43,200 orders of restart and 50,000 of the outages. Two of 10,000 seeded
schedules ended in the situation of seed 8008: the simulated operator had looked for foreign replicas only once, before the empty ones
had applied the foreign log. It now keeps looking, and the same 10,000 pass.

The figures in `docs/guarantees.md` add up the last run of each seed, on successive commits. The last three runs, with 276 faults, were on `a69da86e`.

### Suspicions

| | Result |
|---|---|
| Removed workers that form a read quorum behind a partition read stale | **Confirmed** on separate machines: version 11,274 instead of 11,328, with a dropped table. They cannot tell this from an outage through which P5 makes them serve. A warning was the first answer; the fix is in [witness-removal.md](witness-removal.md) |
| A foreign catalog disk without a cluster id blocks the catalog | Not beside two intact replicas, in three kinds of restart. Beside two empty ones it does; reads go on, nothing is lost, and the message blames the workers |
| `removed_witness_reads_stale.py` exits with 1 | The refusal is right. Two restarted replicas and three silent witnesses are a possible set of holders with only two answers. After `nyala recover --without`, sync writes resume once all three are removed, and the resumed workers answer no read. Removing one of the three cannot be enough |
| One failover took 6 s | **Explained,** and later [fixed](catalog-overload.md#a-deadlock-in-the-step-down). A leader that resumes after a freeze sometimes takes no part for 5 s, until Ratis logs "Failed to step down". If its successor fails meanwhile, no majority is left. Of 190 freezes that followed each other at once, 22 took 4.8 to 6.5 s |
| Large imports on 250 machines ended with 40003 and took effect | Not reproduced. The outcome is within the promise; the cause of the delay is unknown |

XX001 also appears when the intact replicas are merely unreachable and a restoring worker is the only one left, where 57P03 would say more.

### Changed tests

Of the changes since `dbed90a`, two in the fence simulation accept more than before, both as the rewritten design requires: it
wipes a worker that has halted as a fork, and it no longer expects reads after all of three workers restart without the catalog.
The comparison of functions with PostgreSQL now also lets `mode` and the percentiles return either of two equal values. Every deleted
test has a successor.

## COPY, UNDROP and temporary tables

These writes end in the table of the appends, so the existing probes read them. A client pauses for up to 8 s while it has a
temporary or dropped table, since faults would otherwise seldom meet one. With them, and without an operator, 16 runs of 13 seeds applied 873 faults,
at a load average of about 100. They acknowledged 2,509 copies, 2,190 undrops and 1,957 temporary appends. No result was wrong, stale or lost. The
author of the recovery changes ran them, so they are not an independent check. Three runs reported one late statement each:

| Seed | Report | Cause |
|---|---|---|
| 8013, twice | An undrop and a temporary append failed after 16.0 and 15.1 s | The checker timed several auto-committed statements as one. Both failed 12 s after the outage began. Each statement of these two kinds now has a record of its own, and the seed passes |
| 9004 | A read succeeded after 15.9 s | Not proven. Its worker had just started and was the only one running, and its other statements took 11 to 17 s too. A second run of the seed passed, with no fix for it |

## The third independent check

A model that had written none of the code read the changes since `a36a6b74`, and derived schedules from them. The checker sent no named
statement, so no plan was reused in its runs. One client now repeats prepared reads, and the report counts reused plans and backup scans.

| Commit | Seed | Mode, workers | Faults | Successful reads | Acknowledged writes | Violations |
|---|---|---|---|---|---|---|
| `e540ff54` | 9001 | `COMBINED_SYNC`, 5, spilling | 71 | 4,049 | 1,971 | **1 of P4** |
| `d888b2c6` | 9002 | `COMBINED`, 7 | 82 | 5,992 | 2,328 | 0 |
| `d888b2c6` | 9003 | `COMBINED_SYNC`, 3 | 71 | 4,930 | 1,597 | 0 |
| `4272befa` | 9001 | `COMBINED_SYNC`, 5, spilling | 79 | 5,763 | 2,411 | 0 |
| `4272befa` | 9011 | `SINGLE`, 5, spilling | 64 | 18,210 | 4,959 | 0 |
| `4272befa` | 9012 | `COMBINED`, 7 | 90 | 6,587 | 1,919 | 0 |
| `4272befa` | 9013 | `COMBINED_SYNC`, 3 | 84 | 11,334 | 2,751 | 0 |

**The violation was a correct read that took 15.6 s,** after a restart of all nodes. It waited 5.8 s for the last witness, and then
ran for 9.7 s on new JVMs, at nice 15 and a load average of about 100. Three other reads ended within 13 ms of each other, which suggested
a shared timeout. That guess was wrong: four such queries also end together on a quiet machine, after 1.1 to 1.3 s and 3 s of processor
time, and so they do on `a69da86e`. A lack of processors is the likely cause, but is not proven. Nothing was changed for it, so the
later pass of that seed is no fix.

**One defect.** All five witnesses of seven workers were killed and declared powered off, and a write was acknowledged. Then the other
two workers stopped, and the five returned with an old disk of the only catalog replica. They served without the write, and the two
stopped serving. No former witness learns of such a change, so no rule can detect it. The fault budget and the command now count declared
witnesses as old disks, which narrows the promise. With 3 of 5 witnesses and with 1 of 2, the cluster waited and lost nothing.

Scratch scripts, which are not in the repository and were not tested against planted bugs, found nothing else:

| Commits | Schedule | Result |
|---|---|---|
| `c5b69524` to `2b5ddd58` | 4,423 random queries against `a69da86e`: dictionary kernels, NaN and zeros, runtime filters on expressions that can fail, collecting aggregates and windows. 659 ran with spilling forced, and 1,088 while workers were frozen | Equal answers. One query failed with 53200 under forced rewrites, as the older build does on three workers |
| `c5b69524`, `4272befa` | 24,090 prepared executions, 7,397 with a reused plan, between changes of columns, views, privileges, settings and temporary tables | Equal to unprepared ones |
| `c5b69524`, `4272befa` | 681 `REPEATABLE READ` transactions beside compaction, with savepoints, `ALTER` and expiring snapshots | Equal to a model; 476 committed |
| `e540ff54` | 3,093 commits, most of 300 KB, during 26 kills and freezes of catalog replicas | Each applied once, within 8 s |
| `4272befa` | Data of `115086e`, `dbed90a` and `a36a6b74`, killed with an open write; then one machine returns to its disk of that release | Equal rows, also under filters for NaN |
| `4272befa` | The freight workload's `baseline` configuration | 10,887 queries, none failed or wrong |

**On separate machines,** `823bae7b` had no violation. Seven clusters of five machines ran the same two schedules, with their roles rotated
(seeds 9100-9106 and 9200-9206): 49 power losses of one machine and 42 of all, 14 of those during a partition, 51 old or empty disks, 70 partitions
and 42 freezes. There were 171,605 successful reads and 56,982 acknowledged writes. At least 23,144 statements spilled, 8,150 had a backup scan,
17,597 used a cached result and 22,616 cached states. Such a run checks no deadline. In the first schedule, each of the 117 calls of over 15 s overlapped
a power loss and failed with 08006, and the 12 reads with XX001 came within 21 s of a power loss of all machines.

**Changed tests.** The balance test of `FragmentSchedulerTest` had been given files 100 times larger; the former size is tested again for
all workers but the coordinator. `WebPageTest` turns backup scans off, and sees their notice only in a mocked answer. The TPC tests
require values, and no longer compare the empty answers and errors of the standard parameters. The catalog's disk tests no longer meet
snapshots that are started by time. The checker times each statement of its undrops and temporary appends, which accepts more than
timing them together, and is what the docs promise. `WitnessRemovalTest` removes witnesses only once the catalog has found them silent, so it
no longer covers an earlier removal. The other changes are as strict as before.

## The exact rule for a missing file

The excuse that seed 8003 had brought back accepted any missing file for up to 60 s after a round with three replaced disks, whichever workers held it.
The injector now lists the files that each disk has lost, and when each reappears there. The error after a retry names the file's holders, and every one of them
must have lacked it during the statement, also while the faults last. An error without a retry names one worker. After the round it is excused only
while that worker and two more lack that file. A first version required only one more, and looked at the disks only after the round. A review by another model
found that weaker than the earlier rule. The runs below used that version, except the last.

| Seed, `COMBINED`, 300 s | Faults | Reads with XX001 | Result |
|---|---|---|---|
| 8003, 5 workers | 56 | 2, without a retry | No violation |
| 8003, 7 workers | 62 | 5, without a retry | No violation |
| 8014, 5 workers | 46 | 13, one after retries | That one violated the rule: [operations-52](bugs/operations-52-unreachable-holder-counts-as-damaged.md) |
| 8014, 5 workers, after that fix | 50 | 13, without a retry | No violation |
| 8003, 5 workers, the final rule | 56 | 3, without a retry | No violation |

The load average was 40 to 200. A seed fixes the faults but not their timing, so these runs need not have met the case of the first run of 8003.

## Runs for the published figure

The figure "317 faults" had left out the first run of seed 9001, with its violation. These runs were chosen in advance, each ran once for 300 s, and all of them count. The load average was 105 to 235.

| Commit | Seed | Mode, workers | Faults | Successful reads | Acknowledged writes | Violations |
|---|---|---|---|---|---|---|
| `10a3146d` | 9001 | `COMBINED_SYNC`, 5, spilling | 49 | 2,929 | 1,190 | 0 |
| `10a3146d` | 9011 | `SINGLE`, 5, spilling | 28 | 8,599 | 2,054 | 0 |
| `10a3146d` | 9012 | `COMBINED`, 7 | 61 | 3,750 | 1,085 | 0 |
| `10a3146d` | 9013 | `COMBINED_SYNC`, 3 | 56 | 6,478 | 1,455 | 0 |
