# A review of the tests that release 0.6 changed

A model reviewer that wrote none of the changes read the removed and changed lines of the 93 files in this difference:

```sh
git diff --diff-filter=MDR 41c27de6 26c47da1 -- '*/src/test/*' 'testing/*/src/main/*'
```

It also read the changes of `bin/test` and `pom.xml`. It did not review new test files or commits after 26c47da1, and did not run the changed tests against broken code.

**Result.** No test was weakened to let it pass. No limit, timeout or seed of an existing fault test was relaxed. Three changes make a check less sensitive, each for a stated reason.

## Less sensitive than before

| Where | What is lost | Why it stays |
|---|---|---|
| `SingleSignOnTest`, the logins of `kim` and `web` | They expect 28P01, which a wrong password gives too, instead of 28000. Unlike the other two changed logins, they do not check the reason in the audit log | A refusal must not show whether the password was right. The same password succeeds in the same test, so the cause is still isolated |
| The test JVMs, which have `-Xss64m` | `FrontEndFuzzTest` finds a stack overflow only at a greater depth | Every thread of a node has that stack too ([runtime-712](bugs/runtime-712-history-stops.md)) |
| The history checker | A seed gives other reads than before, since readers draw from one more probe. A run of 0.5 cannot be repeated by its seed | The workload only grew. The new clients start last, so the others keep their generators |

## As strict as before, or stricter

| Test | Change | Verdict |
|---|---|---|
| `Workload`, `WriteKind`, `Probe` | Three kinds of write, on a table of their own | No earlier client was removed or slowed. None of the new kinds may fail with 40001 |
| `Client`, `AvailabilityChecker` | An `ABANDONED` write may fail without a fault | Only the socket timeout that the client sets for an `ABANDONED_APPEND` gives that outcome. Its duration is still checked, and it excuses no conflict of another write |
| `DerivedDataDifferentialTest` | A rollup that fails, and comparisons of errors | Only that rollup is left out of the wait for coverage and the sum of uses, whose threshold is the same. The new queries have their own generator, which ignores `nyala.derived.seed` |
| `BackupDirectoryTest`, `BalancingTest`, `HandoverTimeoutTest`, `SortedTableTest`, `MembershipFaultTest`, `MetadataVisibilityTest` | The system logs are off, in all or some cases | They were off in all of these before. The bound of 2.2 in `SortedTableTest` is the same |
| Tests that use `USER_FILES` or `Replicas` | Files of the system logs are not counted | Those files did not exist before. An unreadable file counts as a user's |
| `WitnessRemovalTest` | The logs are on, with a load every 2 s, and the removals must be in the audit log | Stricter. The faults and the other assertions are the same |
| `SeveralDisksTest` | One large Parquet file replaces repetitions of a small one | It asserts that the upload exceeds `SPOOL_BYTES` by 4 MiB, and expects 2,500,000 distinct values instead of 100,000. The fault is the same |
| `DividedFileFaultTest` | An imported file, and no disabled optimizer rule | Stricter: it requires 2 to 8 parts |
| `TransactionPairTest` | `CREATE_ROLE` is exempt only for "role ... already exists" | Stricter |
| `PrimaryKeyTest`, `LongScanOracleTest`, `DecimalArithmeticTest`, `AggregationTest`, `ReleasedDataTest`, `RollingRestartTest` | More cases or releases | The earlier cases remain |
| `AuditLogTest`, `QueryHistoryTest` | Another expected text | Still exact, and the password is still redacted |
| `KnownBugExtension`, `Prerequisite` | Another error of an intermittent bug's test fails, and so does a missing program in CI | Stricter |

The other changes follow new signatures, move fixtures, or remove the `@KnownBug` of a fixed bug.

## The limit of a rollup's build

The script of [rollup-703](bugs/rollup-703-one-build-stalls-all.md) passes because no automatic rollup is proposed, so it no longer reaches the limit.
`RollupBuildTest.buildOfAHugeJoinEndsAndDelaysNoOtherObject` does. It declares a rollup of 4e10 pairs, and waits for "processor time" in `system.rollups`, a text that only the limit's error has. It passed in this review.

No test takes an automatic rollup to the limit, cancels a build by `DROP`, or stops one that finds no permit.

## Later changes

A second model reviewer, which wrote none of them, read these changes between 7389761f and 328ec37e. It did not run the tests, against either fixed or broken code.

| Test | Verdict | Reason |
|---|---|---|
| `SessionHeapTest`, the case of runtime-33 | Stricter checks, but a lighter workload | It must pass now, and checks a wait, the row counts and the log. It runs 16 exports on one worker with 2 query threads, instead of 48 in 24 sessions on two workers with 8. So the value no longer crosses an exchange between workers |
| `OverloadTest`, the case of runtime-703 | Less strict in time | The 13 roles have 60 s to get their permits, instead of 10 s. A permit is still a twelfth of the pool, and the queries never end, so an unbounded wait still fails. It adds the class's checks for leaks |
| `HolderBurstTest` | As strict | The same workload and assertion, and it must pass now. The class's timeout is 600 s instead of 240 s. As before, it ignores the results of the exports |
| `SlowHandshakeTest`, the case of runtime-704 | Stricter | The same silence timeout. It also checks the error's text, and that the control connection still works |
| `MetadataDiskTest` | Stricter | The query after the corruption must succeed now. The known bug has a new case with a write, and `CREATE INDEX` is checked beside a blocked disk |
| `StorageDirectoriesTest`, the case of operations-711 from `ForeignDiskTest` | Stricter | The same exchange of disks. It requires exactly one alert with its text, at two starts, and tests the remedy |
| `LostEpochSimulationTest` | Stricter | Two cases of catalog-39 moved here with the same steps, and must pass now. One also runs with restarted witnesses, and a third is new |
| `KnownOperatorBugsTest` | Unchanged | It has no difference between these commits |
| `ImportMembershipTest` | Stricter | It reads the source's existence at the same step. A failure of the added remedy does not count as the known bug |
| `DumpTest` | Stricter | It still compares the rows after two plain restores, and again after one with quoted identifiers |
| `CsvChunksTest` | As strict | The expected rows follow the new rule that CR CR LF is one line break, by a pattern that shares no code with the product. The seed, rounds and bounds are the same |

## The two tests that were restored

| Case | Now |
|---|---|
| runtime-33 | `LongValueTest` has the original workload: 48 exports in 24 sessions, on two workers with 8 threads and heaps of 400 MiB. `SessionHeapTest` keeps the check of the wait |
| runtime-703 | `PermitSimulationTest.furtherRoleGetsItsPermitWithin10SecondsBesideLongQueries` has the original 13 roles and 10 s in virtual time, with the real permit client and server. `OverloadTest` still shows on real workers that the wait ends |

Their author wrote this section; no other model has checked them.

## The restored tests, and the changes from 03e53691 to 97b39722

A model reviewer that wrote none of them read every change to an existing test or its support code in that range. It compared each weak test of 0.5 with the commit that had weakened it.
It ran one test, the case of `OverloadTest`, against broken code. The other verdicts are from reading, and it did not repeat the [author's reverts](restored-tests.md#fixes-that-had-no-test).

### Still weaker

| Test | What is lost | What covers it |
|---|---|---|
| `OverloadTest`, the case of runtime-703 | Real workers still have 60 s instead of 10 | A new case of `PermitSimulationTest` has the 10 s, in simulated time and with a measured memory of 0. The real case failed after 60 s when `MEASURED_AGE_NANOS` was raised to 5,000 s, so it does need the fix |
| The check of commit-710 in `testing/checker` | The wait for a recovery still waits up to 90 s for repair. `G24.replica_count` follows it, so 30 s of writes with two replicas can end unreported. It has no planted violation | `FileReplicatorTest`, without a cluster |
| The checker's fault `worker_file_damage` | After it had caused four reports, it puts unread replicas back after 20 s | The reports were wrong, since the first scrub starts after 10 minutes. The checker no longer requires any damaged replica to be repaired |
| The checker's 40P01 | It now needs a possible cycle, but between tables, since a client sees no file locks | The workload `locking` has one row per table; see the [promise check](promise-check-0.6.md#stricter-rules) |
| The fix of runtime-560 | The longer wait of a stopping worker has no test | The other three parts have one |
| Tests with a prerequisite | `SocketDiagnosticsTest` without `sock_diag`, and `InteroperabilityTest` without the public files, are still skipped in CI | `PowerLossTest`, and the tests of S3, upgrades, the launcher and web pages, fail there |

### The same assertions on a narrower set-up

| Test | Verdict |
|---|---|
| `RelayedExchangeTest` | Hedging is on again, and the rows are still exact. It runs without the health service, which the original had |
| `S3Test` | Stricter: one attempt must pass. It too runs without the health service |
| `SessionHeapTest` and `LongValueTest`, runtime-33 | Restored: the original 48 exports, heaps and threads, with two more cases and checks of the row counts and logs. The wait has a second case. No test now checks that the quotas are free after such exports, as the class of the 16 exports did |
| `LongValueSpoolTest` and a case of `PermitSimulationTest`, both deleted | They were expected failures, and their assertions would still fail: a spool does not charge its unwritten copy, and a worker grants every request that is not restartable. `LongValueTest` and `SessionHeapTest` check the outcome instead. A coordinator of 0.5 still sends such requests |
| `ViewSecurityTest` | It revokes a view before one assertion, since a view of the partition key now permits pruning, as `docs/security.md` says. It and `SecurityBarrierTest` are stricter than before c4594b84 |

### As strict, or stricter

| Test | Reason |
|---|---|
| `StorageDirectoriesTest`, `ForeignDiskTest` | A copy without an owner must now be refused, and the remedy must work. The accepted upgrade is only that of a directory without `cluster-id`. Each archive of a release has as many `files/owner` as its workers have `cluster-id` |
| `LocalCluster`, `KnownBugExtension`, `DividedFileFaultTest` | The shipped defaults; only the named assertion is a skip; 2 to 8 parts with all optimizer rules |
| `ConcurrentModificationTest` | With the default setting, a later request must be refused, and the order of two waiters is asserted once. Only the set-up repeats |
| `ImportMembershipTest`, `DerivedDataDifferentialTest` | The original 15 s; the original 112 uses of the original three rollups |
| `ExternalCacheTest` | It never repeated. Its bound is 0 bytes instead of 300,000 |
| `LongScanOracleTest`, `AggregationTest`, `PrimaryKeyTest`, `DecimalArithmeticTest` | The removed query, case and race are back. The race expects 23505, since buffered rows are checked at the commit. The reference has the original operands, and shares no code with the product |
| `TransactionPairTest` | No pair is left out. `CREATE_ROLE` is exempt only for its own error text |
| catalog-22, catalog-123, operations-38, the fsync of a snapshot | Each has a test that the author saw fail |
| `SubqueryGuardTest`, deleted | `guards.slt` has both guards, with exact rows instead of the absence of an error |
| `ViewRowFieldTest` | The former input of load-43 must restore now. The expected failure has an input that still fails |
| `SourceLayoutTest` | It inspects all compiled switches on statements and changes, which include those of the six files that it read |
| `SilentWorkersTest`, `AttemptScheduleTest` | The same deadlines, without `@KnownBug` |
| `UnknownOutcomeTest`, `ReplicaLifecycleTest`, `FirstStartTest`, `MetadataDiskTest`, `BackupDirectoryTest`, `IcebergEntriesTest`, `LabelEffectTest` | The earlier assertions remain, with further steps or inputs |

The other changes add cases, follow new signatures, or change the order of closing after the last assertion.

## Later changes

Two further model reviewers, who wrote none of these, read them.

| Test | Verdict |
|---|---|
| `SessionVisibilityTest`, `ViewBindingTest`, `SubqueryGuardTest` and `ViewRowFieldTest` at e84d6e60 | Stricter |
| `BackupDirectoryTest`, `UnvalidatedValuesTest` | Only the set-up changed |
| `PipelineCompilerTest` | As strict. It caught three mutants |
| `RollupEquivalenceTest` | Broader, but it had lost one assertion on `EXPLAIN`, which is restored |
| `PowerLossTest` | See below. The former test contradicted the checker's documented rule for P6 |

`PowerLossTest` failed once in a full run. A worker had lost a disk, and all nodes then lost power before it had fetched those files again. Just after the restart no replica was confirmed, so a read with `max_query_attempts = 1` chose that worker, and failed with XX001.
The image of the lost disk had that file, and the worker restored it 0.4 s later. The test had excused such reads only until the disk was replaced. It now also does until the restart has ended, for that worker and the files of that disk alone.
Waiting for the first confirmations would avoid the error. That was not built: a query with the default attempts reads another replica, and new waits caused most regressions of this release.

Nobody has reviewed two changes: `FunctionDefinitionTest` requires the quoted dump of load-1742 to fail, and `DeletionVectorCacheTest` requires 57P03 for operations-1920.
