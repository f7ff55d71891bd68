# Restoring the weak tests

A review of release 0.5 listed tests that had become less strict, and fixes that no test needed. A model developer made the changes below.

## Existing tests that changed

| Test | Change | Why it is as strict |
|---|---|---|
| `ConcurrentModificationTest` | A new case with the default `lock_reservation_timeout`. The case with 0 stays | It requires a refused later request, as the original did, and then the order of two waiters. That order was wrong: [commit-1480](bugs/commit-1480-waiter-loses-its-position.md). The reservation lasts a second, so its set-up starts the waiter again if no probe fell into that second. The order is asserted once |
| `ImportMembershipTest` | The sources must return within 15 s again, instead of 60 | The original limit. It took 12.6 s: a timeout of 10 s, and three polls at intervals of a second |
| `S3Test` | One table and one attempt, instead of attempts until one passes. The health service is stopped meanwhile | The same assertion. The placement depends on the machine only through the loads, speeds and slow flags that this service distributes. `CacheHoldersTest` covers those inputs |
| `ExternalCacheTest` | None | It repeats nothing. Its case came from `S3Test` in 6b7275a7, where its bound fell from 300,000 bytes to 0 |
| `RelayedExchangeTest` | Each join runs with hedging on again, and also off. The health service is stopped, and each execution has the next coordinator | The original settings, rows and repetition until a relay is used. The scheduler had left out workers for their load, slow flag or measured latency. A version without the repetition failed in 1 of 24 cases, beside 12 busy processes on four cores; that cause was not found |
| `DerivedDataDifferentialTest` | Over a third of the aggregations must use a rollup, instead of a quarter | The original 112 uses, of the original three rollups. The rollups of joins no longer count toward them. Two runs had 174 and 175 |
| `TransactionPairTest` | No pair is left out | Stricter: [security-1487](bugs/security-1487-new-table-misses-revoke.md) |
| `ReplicaLifecycleTest.wipingEveryDiskInTurnLosesNoColdFile` | It first waits for a file of each system log. Each wiped disk must get all their files back, and a record of each must survive | The same settings, faults and assertions. It failed when the restoration skipped small files |
| `MetadataDiskTest` | `CREATE INDEX` moved into a method, and a new case runs first | The same statement, timeout and assertion |
| `ProxiedCluster`, `LinkProxy` | The order of closing; see [below](#intermittent-failures) | It follows all assertions |
| `RaftReplicaTest`, `RaftDirectoryTest`, `IndistinguishableRunsTest`, `AnalyzerTest`, `StorageCluster` | Set-up code takes further arguments | No existing case has other inputs or assertions |

## The other rows of the review

| Row | State |
|---|---|
| `LocalCluster`, `KnownBugExtension`, `DividedFileFaultTest`, prerequisites | Restored [earlier](shipped-defaults-in-tests.md) |
| `SecurityBarrierTest`, `ViewSecurityTest` | Restored with security-712: they assert again that a reader's condition does not reach the scan |
| `LongScanOracleTest`, `AggregationTest`, `PrimaryKeyTest` | The removed `UNION`, case and race are back |
| `DecimalArithmeticTest` | The reference is back, as independent series with 150 digits |
| The label check of `TransactionPairTest` | `CREATE_ROLE` is exempt only for "role ... already exists" |
| The check of commit-710 | Not restored: `G24.replica_count` in `testing/checker` follows a wait of up to 90 s for repair |
| The checker of release 0.5 | **Partly.** Its successor is in `testing/checker`, and reports XX001. It still accepts 40P01 without looking for a cycle, and allows 15 s per fault of a worker |

## Fixes that had no test

Each test was run with the named part of its fix reverted, and failed.

| Fix | Test | Reverted |
|---|---|---|
| [catalog-22](bugs/catalog-22-snapshot-over-uncommitted-entries.md) | `RaftReplicaTest.followerNeverBothVotesDuringAnAppendAndAcknowledgesIt` | The lock of a vote; in another run, the check of the term |
| [catalog-123](bugs/catalog-123-segment-birth-time.md) | `RaftDirectoryTest.newSegmentNeverGetsTheInodeOfTheSynchronizedOne` | The open segment, with the birth time back in its identity |
| [operations-38](bugs/operations-38-split-and-open-snapshots.md) | `HolderResolverTest` and `FileDeleterTest`, which existed | The lookup of split files; the inherited releases. The case of `BalancingTest` is unchanged, and proves neither: its sets overlap, so a retry finds each file |
| [runtime-560](bugs/runtime-560-work-before-connections.md) | `RestartingWorkersTest`, with a new case | The flag, the limit of 32 peers, and the exemption of draining workers. The longer wait of a stopping worker still has no test |
| The fsync of an installed snapshot | `CatalogStorageFaultTest.receivedSnapshotIsSynchronizedBeforeItsInstallation` | The fsync |
| [rollup-1203](bugs/rollup-1203-disk-blocks-during-index-build.md) | `MetadataDiskTest.indexIsBuiltAlthoughADiskBlocksDuringTheBuild` | The answer of a stalled supplier |

## Intermittent failures

| Suspect | Result |
|---|---|
| A test assumes a replica on the writer | The fault tests that start four or more workers were listed, and those that stop or block a named worker after a write were read. None has the assumption: they use many files, look the holders up, or leave only three workers eligible. That is a reading, and no run with shifted file ids |
| The port conflict of `IsolatedCoordinatorTest` | Its log is lost, so both causes are from the code. `ProxiedCluster` released its reservation before its proxy had closed, and a reservation does not check the proxy's address; it now closes the proxy first, and waits for its listeners. A cluster that is started with a `--base-port` from 21000 to 30999 also ignores reservations. CI starts none |
| The margin of `PowerLossTest` | Unchanged. With the AOT cache, as in CI, its slowest write took 7.5 of 15 s on four cores, and 7.5 s beside two busy processes there, in one run each. The 11.9 s were measured without the cache |
| The restored tests | The changed cases of `ConcurrentModificationTest`, `ImportMembershipTest` and `S3Test` passed beside four busy processes on four cores, in one run, and that of `S3Test` beside twelve. `ImportMembershipTest` has the least margin, about 2 s |
