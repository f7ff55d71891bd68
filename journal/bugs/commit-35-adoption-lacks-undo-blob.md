# commit-35: the catalog could not replay a log of 6b86ebf8 with a recovery

**Found by** a model developer, who followed the lead that undo entries differ between releases. It was in no release.

**Symptom.** Under 6b86ebf8, a table with a comment was altered, and the catalog then recovered from an old disk. After the upgrade it failed
at every start with "metadata blob ... is missing", and the cluster served nothing.

**Cause.** The entry that adopts a worker's state omits the blobs that the leader already has. The fix of catalog-6 had changed the blob
that an `ALTER` leaves in the undo log, so the replay no longer created the omitted one. A follower of the other release would have failed in
the same way during a rolling upgrade. The deltas were equal, so no chain hash showed it.

**Fix.** Below feature level 3, an undo entry holds the whole definition again. Tolerating a missing undo blob would not do, since the adopted
state can use the same blob as a table's current definition.

**The opposite omission.** Builds such as 917ad862 had the smaller form below level 3 too, and omitted it from an adoption within two hours of such an `ALTER`.
A model developer found by reading that the fix could not replay those logs. An adoption now derives a missing blob from the whole definitions in the undo log; ids are
content hashes, so it cannot get a wrong one. `CatalogStoreTest.adoptionMayOmitAnUndoDefinitionWithoutItsComments` builds such an entry, and failed before with the missing blob.

**A commit with over 32 MiB of such entries** is [commit-59](commit-59-adoption-after-large-alter.md).

**Tests.** `ReleasedDataTest.aLogWithARecoveryFromAWorkerReplaysAsBefore` opens such a log of dbed90a and of 6b86ebf8, and `LargeDefinitionsTest`
has a case. That case and the log of 6b86ebf8 fail without the fix. So did a script with real processes of both releases, which now passes. The two earlier undo cases of
`LargeDefinitionsTest` now raise the feature level first.

**Cost.** Until every node is upgraded, the undo log is as large as in 6b86ebf8, though not on the heap.
