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
