# The state of the correctness work for 0.6

Each bug has its file in [bugs/](bugs), and each that a test still shows is in the [known issues](../docs/known-issues.md). This page has the rest. All testers and reviewers were models.

| Bugs | Count | Fixed | Open or partly fixed |
|---|--:|--:|--:|
| Known at 41c27de6 | 139 | 109 | 30 |
| Found since | 57 | 55 | 2 |

23 of the new ones were caused by these fixes, and were never released. Nearly all came from a new refusal or a new wait that also met valid input, and were found within half an hour by a tester who read the change.
So each further fix needs such a tester.

## Next, by harm

1. runtime-900, the rest of runtime-707: the bound on running queries is per coordinator. No fix has been tried.
2. security-712 and security-470. The fix is designed, and makes lookups through a policy scan the table, so it needs measurements.
3. The remainders of security-922, answer-702, operations-65, operations-710, operations-711 and catalog-33.
4. catalog-37 and catalog-39, which have had no attempt. The proposed fix of catalog-20 gave stale reads in the simulation.
5. runtime-703, 704, 717, 33 and 18, operations-709, lake-721, answer-61, load-43 and load-49.

An `ALTER` beside loads now takes [three times as long](cost-of-release-0.6.md), which has not been profiled.

commit-52 behind a relay, the skipped cases of commit-716, and catalog-32 have a recorded reason why no fix exists.

## Open without a test that shows them

| Bug | What is left |
|---|---|
| runtime-702 | One failure after 16.1 s is unexplained, and the original faults were not repeated |
| runtime-718 | Many local nodes have not been tried |
| runtime-703 | The half about a role that stays throttled |
| operations-708 | Never reproduced |
| operations-712 | One of seven displays, the warning about missing figures, did not reproduce |
| lake-707 | The footers of running scans count against no budget. At ten times the script's files, the refresh exceeded its 120 s |
| lake-711 | File systems with neither hard links nor `RENAME_NOREPLACE` |
| lake-712 | Files that 0.5 imported. Never reproduced |

## Fixes that no tester has tried

- Only read, or only by the original script: about 20 fixes of rollups, files and backups, among them rollup-700, 709 and 710 and operations-700, 706 and 711; about half of those of commits and memory;
  answer-700, 701, 705, 707, 708, 710 and 712; security-708, 709, 711, 713 to 716, 718 and 841; operations-705.
- Not at all, beyond their scripts: commit-936, answer-950, lake-951 and lake-952.
- The script of runtime-713 passes, but its statement now ends with 53200 before the cancel. A second reader must confirm that.
- Many tests of rollups, backups and the later finds were written with their fixes, and never ran without them. The bugs' files say which.
- No mixed cluster of 0.5 and 0.6 has run the new checks of definitions, or the handover of log records at a stop.

## Tests that are still weak

Restored: the defaults of `LocalCluster`, `KnownBugExtension`, the prerequisites, `DividedFileFaultTest`, `AggregationTest`, `LongScanOracleTest`, `DecimalArithmeticTest`, `PrimaryKeyTest` and `TransactionPairTest`.
`DerivedDataDifferentialTest` now compares errors. [A reviewer](review-of-changed-tests-0.6.md) read the changed tests.

Left: `ConcurrentModificationTest`, `ImportMembershipTest`, `S3Test`, `ExternalCacheTest`, `RelayedExchangeTest`, `SecurityBarrierTest` and `ViewSecurityTest`; the count of uses in `DerivedDataDifferentialTest`; the five fixes that no test needs;
and the promise checker, which is not in the repository. The random queries with tiny aggregation tables pass without the fix of answer-700. No fault test checks the replicas of the system logs.
A failed test does not yet keep its nodes' logs. The other limits with no known fix are not in the known issues, and the 19 contradictions between documents are not settled.

## Leads

| Area | Leads |
|---|---|
| Commits | The probe before a commit has no timeout. A socket that a reading of `/proc/self/net/tcp` skips counts as acknowledged. `VACUUM FULL` seems to fail overwrites with 40001. Keyed writes took 15 to 20 s in a lock queue on four busy cores, as on 0.5. pg-cursor after commit-709. Several switches still have a default |
| Labels | One that 0.5 recorded beside an automatic rollup. A role with only `INSERT` may confirm another role's load |
| Memory | The plan of an unexecuted unnamed portal, and `InsertBuffer.uncheckedRows`, are undercharged. Cache hits skip admission. Statements at the limits through `pg_dump` |
| Access | A login may follow a concurrent `RESET external_groups`. The discovery document's issuer is not compared. `external_groups` splits at an escaped semicolon. `HiddenRows` ignores the query history. `producer_sequence` and `has_load_label` in a view use the reader alone. A denied `DECLARE` has two audit records. An upsert does not check a proposed row that conflicts. An issuer's outage |
| Definitions | A `regclass[]` literal keeps a dropped table's id. The restore of a view that names itself in a literal. Two keys named `t_pkey`. A materialized view over a dropped view cannot be restored. `DROP INDEX` after `CREATE INDEX` on a temporary table |
| Files | `EXCLUDE_COLUMNS` in a mixed cluster. An external table of 0.5 that declares and excludes one column. A catalog's rename onto an unrestricted table. A store that trickles bytes. `date` followed by `timestamp` fails a refresh. Exported `real` and `bytea` keys. An Arrow duration in a `bigint` column. `FORCE_NULL ("*")`. An Iceberg export expires snapshots by one clock |
| Disks and logs | `CREATE INDEX` waits for its whole timeout while a peer's disk is blocked. The retry of a `COPY` reads its spool directly. An unreadable segment stops one worker's audit records silently. A collector with a failed disk delays all records. `createDirectories` can recreate a removed storage directory |
| Operations | Repeating `cluster start --restore` after it has seeded. `backup list` does not mark damage. Removing two workers in one transaction may skip checksums. A certificate can outlive its authority. Failed AOT training is never repeated |
| Not tried | The procedures for forks and lost witnesses with the logs on; a crash at each step of a backup or restore; asyncpg, ADBC and dbt; pg_dump 18 |

## Formats

Release 0.6 adds feature level 7 (8d10315f) and version 2 of SQL functions (22c6983a). Earlier releases ignore its other additions: extension 61, the end of extension 81, the files `origin`, and `source-NUMBER` and `.damaged` in a backup.

## Earlier reproductions

At dd6e40f5, 91 of the 119 scripts of the bugs of 0.3 passed, and none showed its defect. 25 were not run, none of priority 1. Two stop at intended refusals, as before.
`same_cluster_restore_keeps_undo_history` stops in its set-up, and passes with the system logs off; it was not compared with 0.5.
