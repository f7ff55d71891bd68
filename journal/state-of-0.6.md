# The state of the correctness work for 0.6

Each bug has its file in [bugs/](bugs), and each that a test still shows is in the [known issues](../docs/known-issues.md). This page has the rest. All testers and reviewers were models.

| Bugs | Count | Fixed | Open or partly fixed |
|---|--:|--:|--:|
| Known at 41c27de6 | 139 | 123 | 16 |
| Limits that were then thought to have no fix, ids 1481 to 1488 | 8 | 2 | 6 |
| Found since | 196 | 191 | 5 |

Of the last 36 new bugs, eleven were caused by these fixes, and were never released. Nearly all such bugs came from a new refusal, wait or cost that also met valid input, and were found within half an hour by a tester who read the change.
So each further fix needs such a tester. **Every group of testers so far has found old bugs too**, the last one a wrong result in plain use ([lake-1720](bugs/lake-1720-uuid-equality-deletes.md)), so more are likely.
Two of the fixed ones, lake-1721 and lake-1723, were gaps in the manual, and changed no code. answer-1860 and answer-1862 are fixed only as far as their files say.

## Open

| Bugs | State |
|---|---|
| catalog-37, catalog-33, catalog-39, operations-710 | Narrowed. Their files say what was tried, and why the rest looks like a valid start |
| catalog-32, commit-52, commit-716, load-49; catalog-1481 and 1482, lake-1483 and 1484, security-1485 | A recorded reason why no fix exists |
| answer-1761 | Narrowed. For the rest, releases 0.2 and 0.3 stored too little |
| catalog-20 | Two fixes gave stale reads in the simulation |
| security-1641 | A fix refused valid lookups, and was reverted |
| runtime-702, operations-709, load-43 | Partly fixed. What is left: silent replicas and waits before a query; writes that are not buffered; rare kinds of view |
| runtime-1841, lake-1724, runtime-717, security-1486 | **No fix was attempted.** That of security-1486, and a part of that of lake-1724, would contradict the docs of 0.5 |
| runtime-18 | Never reproduced |
| operations-708, runtime-718, commit-1660 | No defect has been shown, so they have no test and no entry in the known issues |

## Decisions to review

- **security-712 is expensive.** Under a policy on a column that is no partition key, a reader's conditions skip nothing. [No such pruning is safe](barrier-pruning.md), unless the reader is granted a view of the keys, which restores it.
- **runtime-1762 makes joins of over 128 columns take 4 to 7 times the processor time.** Slicing only ahead of the operators that copy may avoid that.
- **answer-1605 makes one shape quadratic:** under `CASE`, `> ALL` with an operand from an outer query that can fail. It took over 6 s instead of 0.17 s.
- **lake-1720** makes the refresh of an upsert stream with random UUIDs quadratic. It was fast and wrong.
- commit-1700 and commit-1624 each widen a rare window, which their files describe.
- security-1440 plans the statements of a restricted writer without column statistics. That was not timed.
- answer-702 gives a function of 0.5 the literal values of its callers at the upgrade, which can change a view's rows.
- A role with only `INSERT` can confirm another role's labelled load. That is documented as following from the rule of repetitions.
- A script that empties the data directories and reuses its password file no longer gets a new cluster (catalog-37).

## Fixes that testers have not fully reached

- Only by their finder's script, which passes: operations-1960 and operations-1970.
- Not reached: commit-1027; runtime-702 with cut links; lake-1460 with a real change of zone rules; catalog-37 under systemd.
- Partly reached: commit-1425 and operations-1024.
- Many tests never ran without their fix; the bugs' files say which.

## Tests

[Most weak tests are restored](restored-tests.md), and [reviewers](review-of-changed-tests-0.6.md) have read the changes. These are left:

- `OverloadTest` gives real workers 60 s for runtime-703; only the simulation has the 10 s.
- The checker waits up to 90 s for repair before it counts replicas (commit-710), and its `worker_file_damage` requires no repair.
- `SocketDiagnosticsTest` and `InteroperabilityTest` can still be skipped in CI.
- Automatic rollups of external tables are enumerated only for aggregates of `double precision`, and for no time field.

The [final promise check](promise-check-0.6.md#the-final-check) had no violation in 233 faults.

| Intermittent failure | Cause |
|---|---|
| `QueryCacheTest.largeFilesAreCachedWhole` | A defect, [answer-1990](bugs/answer-1990-sampling-changes-cache-key.md). Fixed |
| `PowerLossTest`, with XX001 | The test [excused a lost disk too briefly](review-of-changed-tests-0.6.md#later-changes). Corrected |
| `PowerLossTest`, in its unmount | A checker's mount namespace held the file system. The checker now creates one only for `--loop-disks` |
| `KnownOperatorBugsTest`, two cases, and `RollingRestartTest`, once | Timeouts while a plain `fsync` on the machine took 1 to 3 s. That cause is inferred |

## Leads

The pages on [access](leads-of-access-0.6.md), [answers and files](leads-of-answers-and-files-0.6.md), [commits](leads-of-commits-0.6.md) and [operations](leads-of-operations-0.6.md) record the settled ones.

| Area | Leads |
|---|---|
| Recovery | The other callers of `isWriteClosed`, such as `FileDeleter` and `ReplicaAuditor`, after a forced recovery. Two emptied workers do not find each other without the health service. An outdated worker raises no alert |
| Commits | `IMPORT FILES ... MOVE` across a removal. A removal during a rolling upgrade. A slow `fsync` during restarts. After an outage, a version from before a delayed commit can give 72000 |
| Memory | Cache hits on a blocked spool disk. Spilling of sliced batches |
| Access | Removing a worker loses its last audit records unless it and a peer run 0.6. Two cooperating logins can confirm occasional guesses through plans |
| Files | 10,000 Iceberg files with 10,000 delete files took 95 instead of 43 s, at different loads. Scheduled refreshes may starve `REFRESH SCHEMA` |
| Clients | `GRANTED BY current_user` fails with 42601. `describeTable` of Sequelize fails |
| Not tried | Values of over 64 MiB, results of 16 GiB and commits of 30 MB; systemd; containers; dbt itself; Spark or Flink as writers; a backup directory on NFS; the changelog's corrections for ORC, CSV and LDAP |

## Formats

| Format | Commit |
|---|---|
| Feature level 7 | 8d10315f |
| Its additions: temporary writes, stable positions in the lock queue, the verification of a role's relations, counts of transfers, omitted removed holders | 6d95ef33, d35601d8, 0292ea5f, 4223e02f, a97ff0e2 |
| SQL functions, version 2 | 22c6983a |
| The record of a first start, version 1 | 3e8c847d |
| Additions that earlier releases ignore: a view's row fields, `restore-pin-origin` | d8763368, 2f4ba4ca |

[formats.md](../docs/formats.md) has them all. Level 7 changed between these commits, so data of an earlier development build may replay differently.

## Earlier reproductions

Each script ran once, in its default variant. The two further variants of the scripts on disks and backups pass at 95c9ce42.

| Scripts | Commit | Pass | The others |
|---|---|---|---|
| The bugs of 0.5 | 003d6599 | 108 of 111 | commit-716, commit-52 and catalog-20, which are open |
| The bugs of 0.3, and the recovery cases | 03e53691, two at c3eb5886 | 129 of 132 | Two stop at intended refusals, and `backup_outlived_by_compaction` in its set-up, [as on 0.5](compatibility-check.md) |
| The findings on 0.4 about adoption, files, stress and design | c3eb5886, two at 09e00c83 | 27 of 28 | `filtered_view_loses_pruning` requires the pruning that security-712 forbids: 635 against 43 ms |
| The cases of values, formats and logins | 09e00c83 | 29 of 29 | |
| Eight cases of memory, which print outcomes | 09e00c83 | No error, and no worker restarted | |

Not run: the findings on disks and speed, and three cases of memory (`gc_pause`, `medium_file_reads`, `table_growth`), all of which measure speed.
