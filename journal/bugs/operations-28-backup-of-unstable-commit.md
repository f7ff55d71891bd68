# operations-28: a backup could hold a commit that later disappeared

**Found by** a model that read `CatalogBackup`.

**Symptom.** While the witnesses could not confirm a commit, queries did not see it, but `backup create` saved it. A recovery may lose such a
commit. The backup then restored rows that its cluster never showed, and `--keep` never deleted it.

**Cause.** The command copied the leader's latest state.

**Fix.** It copies the leader's latest stable state, which has every acknowledged commit. Below feature level 3 it copies the latest state as
before, since the leader may be of 6b86ebf.

**Test.** `LostWitnessesTest.witnessWithABlockedDiskStopsWritesButNoReads` checks the backup too, and failed without the fix.

**Cost.** One more request. A new leader that knows no stable version yet refuses a backup, as it refuses reads.
