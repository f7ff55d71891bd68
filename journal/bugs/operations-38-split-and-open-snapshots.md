# operations-38: a split of a replica set broke open snapshots

**Found by** a model tester of the fixes to repair. It was a regression from [operations-14](operations-14-small-operator-defects.md), and in no release.

**Symptom.** Former holders deleted files within `deletion-grace-period`, and a `REPEATABLE READ` transaction failed with XX001. It failed in the same way after
the removal of those holders.

**Cause.** The pending releases named only the original set, so reclamation took the files of the new one for expired. And the fallback of
[operations-32](operations-32-snapshot-reads-removed-workers.md) looked up the original set, which no longer had all the files.

**Fix.** The new set inherits the pending releases. `HolderResolver` looks up each file of a lost set in the latest metadata.

**Tests.** `FileDeleterTest.keepsTheFilesOfBothPartsOfASplitSetForTheGracePeriod` and `HolderResolverTest` each fail with their half of the fix reverted.
`BalancingTest.anOpenSnapshotFindsSplitFilesAfterTheRemovalOfTheirHolders` passed without the lookup, in one run, so it does not prove the fix.

**Original script.** `split_breaks_open_snapshot.py` passes.

**Cost.** An attempt on an earlier snapshot passes over its files if the number of sets has changed, and over all manifests if one of their sets is lost.
