# rollup-1203: `CREATE INDEX` waited for a disk that blocked during the build

**Found by** a model tester of the fix of [rollup-1026](rollup-1026-create-index-waits-for-blocked-disk.md).

**Symptom.** If another worker's data directory blocked after the commit, the statement took 65 s, and once over 3 minutes.

**Cause.** That worker kept answering that it was still building its lists, so the owners of the shards asked no other holder.

**Fix.** It answers that it is stalled once a write of its metadata is blocked. That needs a further commit, such as the next one of the system logs.

**Test.** `MetadataDiskTest.indexIsBuiltAlthoughADiskBlocksDuringTheBuild`, which fails with the fix reverted. With the tester's script, the statement returned 7 s after that commit.

**Cost.** None.
