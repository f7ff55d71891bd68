# catalog-2: mapped metadata was verified only when it was opened

**Found by** model testers of the catalog and of writes.

**Symptom.** After one flipped bit in a running worker's `metadata/pack-N`, that worker returned another partition value, and an
UPDATE stored it for the whole cluster. The same flip in the leader's snapshot reached a new worker under a valid hash.

**Cause.** The kernel may read a mapped page from the disk again at any time. `Blob.getContent` returned the mapping, and
`PackFile.write` computed a new checksum over whatever it held.

**Fix.** A stored blob keeps its checksum. Each reader gets a copy on the heap that is verified after copying, and shared through a
weak reference. Verifying in place would have left a window until the last read, which for a cached manifest is unbounded. A
mismatch, or a read error under the mapping, throws `CorruptBlobException` (XX001) and marks the file.

- A worker notices the mark within a second, fetches that file's blobs from the catalog or a witness, and writes a checkpoint.
- `CommitProcessor` passes the exception on. As a rejection it would have forked this replica's history. The replica restarts its
  log, finds the snapshot corrupt, and [sets it aside](catalog-8-raft-files.md).

The first version of the fix left a worker behind for good if its last chunk of commit ids was corrupt: no other node has that
chunk after the next commit, and the comparison with a copy read it. The epoch ids now decide in that case
(`WorkerStorageFaultTest.workerWhoseCommitIdsAreCorruptCatchesUp`, which failed before).

**Tests.** `WorkerStorageFaultTest.packThatIsCorruptedWhileMappedIsNeverUsedAndIsReplaced` read the flipped name before the fix, and
`CatalogStorageFaultTest.snapshotThatIsCorruptedWhileMappedDecidesNoCommitAndIsNotPassedOn` failed too. `StoredBlobsTest` adds a
truncated file.

**Original scripts.** `corrupt_metadata_pack_alters_rows.py` and `corrupt_catalog_snapshot_spreads.py` exit with 0.

**Cost.** Statements that need the corrupt blob fail on that worker until it is replaced. The first use of a table copies and checks
its manifests, and the manifests of recently queried tables now take heap, through soft references: 16 to 55 bytes per file. The
time was not measured. The formats are unchanged.
