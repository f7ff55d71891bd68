# The state of the correctness work for 0.6

Each bug has its file in [bugs/](bugs), and each that a test still shows is in the [known issues](../docs/known-issues.md). This page has the rest. All testers and reviewers were models.

| Bugs | Count | Fixed | Open or partly fixed |
|---|--:|--:|--:|
| Known at 41c27de6 | 139 | 123 | 16 |
| Limits that were then thought to have no fix, ids 1481 to 1488 | 8 | 2 | 6 |
| Found since | 160 | 155 | 5 |

About a fifth of the new ones were caused by these fixes, and were never released. Nearly all came from a new refusal or a new wait that also met valid input, and were found within half an hour by a tester who read the change.
So each further fix needs such a tester. Old bugs still turn up too, by reading the code and by bursts of unusual shapes. No recorded history has shown a wrong or lost result.

## Open

| Bugs | State |
|---|---|
| catalog-37, catalog-33, catalog-39, operations-710 | Narrowed. Their files say what was tried, and why the rest looks like a valid start |
| catalog-32, commit-52, commit-716, load-49; catalog-1481 and 1482, lake-1483 and 1484, security-1485 | A recorded reason why no fix exists |
| catalog-20 | Two fixes gave stale reads in the simulation |
| runtime-702, operations-709, load-43, security-1622, security-1641 | Partly fixed. What is left: silent replicas and waits before a query; writes that are not buffered; rare kinds of view; `GRANT`; the sort key |
| answer-1605, commit-1624, runtime-717, security-1486 | No fix built. That of security-1486 would contradict the docs of 0.5 |
| runtime-18 | Never reproduced |
| operations-708, runtime-718, commit-1660 | No defect has been shown, so they have no test and no entry in the known issues. commit-1660 needs a run of the checker on an idle disk |

## Decisions to review

- **security-712 is expensive.** Under a policy on a column that is no partition key, a reader's conditions skip nothing. [No such pruning is safe](barrier-pruning.md), unless the reader is granted a view of the keys, which now restores it.
- security-1440 plans the statements of a restricted writer without column statistics. That was not timed.
- answer-702 gives a function of 0.5 the literal values of its callers at the upgrade, which can change a view's rows.
- A role with only `INSERT` can confirm another role's labelled load. That is documented as following from the rule of repetitions.
- A script that empties the data directories and reuses its password file no longer gets a new cluster (catalog-37).

## Fixes that no tester has tried

- Not at all: commit-1426 (a buffered `INSERT` in an open transaction now waits during an outage), runtime-1643, lake-1604, catalog-1621, lake-1466 and runtime-1444.
- Only by their finder's script: lake-1600, lake-1601, load-1602, runtime-1540, and runtime-1542 to 1545.
- Only read, or not known to have been reached: commit-1425, commit-1421, commit-936, commit-1027 and operations-1024; runtime-702 with cut links; lake-1460 with a real change of zone rules; catalog-37 under systemd.
- runtime-1545 has no test. Many tests never ran without their fix; the bugs' files say which.

## Tests

[Most weak tests are restored](restored-tests.md). A [reviewer](review-of-changed-tests-0.6.md) read the changes up to 97b39722, and left these:

- `OverloadTest` gives real workers 60 s for runtime-703; only the simulation has the 10 s. The wait of a stopping worker (runtime-560) has no test.
- The checker waits up to 90 s for repair before it counts replicas (commit-710), and its `worker_file_damage` requires no repair.
- `SocketDiagnosticsTest` and `InteroperabilityTest` can still be skipped in CI.

Nobody has reviewed the later changes: `SessionVisibilityTest.insertOfValuesRenewsAnExpiredBarrier`, which had required commit-1426, and `ViewBindingTest`, where a view that had no text must now restore.
Automatic rollups are enumerated only for aggregates of `double precision`, and for no time field. Defaults and partition values of foreign files have single cases. A refresh of 400 columns and 1,280 large footers was never measured beside other sessions.

The [independent checker](promise-check-0.6.md) ran with TLS, long requests, backups, Iceberg, removals and an upgrade. **With its stricter limit of 15 s it reports 18 slow statements**, all on an overloaded machine; nine are commit-1660, and the others are not traced. It must run again on the final code, on an idle machine.

One full test run beside other clusters had five failures:

| Test | Cause |
|---|---|
| `BackupDirectoryTest`, one new case | It depended on the order of the cases. Fixed |
| `PowerLossTest` | The kernel kept its file system mounted until the moment when a checker's mount namespace ended. The checker now creates one only for `--loop-disks` |
| `KnownOperatorBugsTest`, two cases, and `RollingRestartTest` | Timeouts while a plain `fsync` on the machine took 1 to 3 s. That cause is inferred; they passed in the next run |

## Leads

The pages on [access](leads-of-access-0.6.md), [answers and files](leads-of-answers-and-files-0.6.md) and [operations](leads-of-operations-0.6.md) record the settled ones, and those that were not examined.

| Area | Leads |
|---|---|
| Commits | Writes failed with 08006 while four of six workers ran and the health service was down: `FileReplicator.isPartitioned` gives up after two silent targets. A client that half-closes after its pipeline gets 08006 for its first write |
| Memory | Wide batches from joins or chains of projections. Readers in compaction, imports and `COPY` are not charged. `pg_attribute` on 12,000 tables. Cache hits on a blocked spool disk |
| Access | Removing a worker loses its last audit records unless it and a peer run 0.6. Two cooperating logins can confirm occasional guesses through plans |
| Answers | `SELECT (VALUES (sum(f(b)))) FROM t` fails with 42803 if `f` ignores its argument. `(unnest(ARRAY[row])).*` cannot be dumped after a change of its table, and is not in the documented list |
| Files | `set_config` of an external value can still store a zero byte. `COPY` narrows types that imports refuse. Indexes on unsigned integers that 0.5 imported. A padded directory key whose files have Parquet's null type is refused |
| Operations | A catalog replica with a blocked disk, and a removed worker that was cut off or blocked, had not exited after 45 s. Balancing and automatic rollups may choose a cut-off owner. A restore into a copy of a seeded directory may delete the original's pin. An expired certificate of the catalog's leader raises no alert |
| Not tried | Iceberg's delete files under rollups; row changes of over 250,000 rows under faults; values of 128 MiB, results of 16 GiB and commits of 30 MB; containers; dbt; Iceberg REST catalogs |

## Formats

Release 0.6 adds feature level 7 (8d10315f), version 2 of SQL functions (22c6983a) and version 1 of the record of a first start (3e8c847d). Level 7 later gained the marks of temporary writes (6d95ef33), stable positions in the lock queue (d35601d8) and the verification of a role's relations (0292ea5f).
[formats.md](../docs/formats.md) has the additions that earlier releases ignore, such as that to a view's bindings (d8763368).

## Earlier reproductions

Each script ran once, in its default variant, at 03e53691 or, where marked *, at c3eb5886.

| Scripts | Pass | The others |
|---|---|---|
| The bugs of 0.5 | 108 of 111, two of them * | commit-716, commit-52 and catalog-20, which are open |
| The bugs of 0.3, and the recovery cases | 129 of 132, two of them * | Two stop at intended refusals, and `backup_outlived_by_compaction` in its set-up, [as on 0.5](compatibility-check.md) |
| The findings on 0.4 about adoption, files, stress and design * | 25 of 28 | `filtered_view_loses_pruning` requires the pruning that security-712 forbids: 635 against 43 ms. Two need the jars of a release archive, and did not compile against a checkout |

Not run: the findings on disks and speed, and the cases of values, logins and memory.
