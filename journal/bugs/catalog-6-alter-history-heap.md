# catalog-6 and catalog-12: small deltas exhausted the workers' heaps

**Found by** a model tester of the catalog.

**Symptom.** 700 `RENAME COLUMN` statements on a table with 600 KB of column comments ended in `OutOfMemoryError` on all workers
with 500 MB of heap, and again at each restart (catalog-6). A worker that caught up on 700 `DROP PARTITION` statements failed in
the same way (catalog-12).

**Causes.** A delta of a few bytes can create megabytes of blobs, and nothing counted them.

1. Each ALTER retained the whole previous definition, comments included, in the undo log.
2. Blobs left the heap only at a checkpoint, which the size of the log triggers. A replay never took one.
3. `ExpiryTracker` looked only at retired files, so undo entries stayed until some file was retired.
4. `LocalMetadata` kept the state after every delta of a batch.

**Fix.**

1. An undo entry holds the definition without comments, once per table and commit.
2. `BlobSpiller` measures the live blobs on the heap whenever enough new ones have been created. Above 1/16 of the heap, or
   64 MiB, it moves them to a mapped file. Workers and catalog replicas call it after each entry, also in a replay.
3. Undo entries expire after `deletion-grace-period` like retired files.
4. A batch ends once it has created 8 MiB of blobs.

Counting the created bytes towards the checkpoint would have been simpler. But each append creates several kilobytes that are
garbage at the next one, so ordinary loads would have caused more snapshots of the whole catalog.

**Tests.** The two undo cases of `LargeDefinitionsTest`, and `UndoExpiryTest`, failed before the fix. `StoredBlobsTest` checks the
heap after appends and after a replay; it uses a new method, and was not run before the fix. `MetadataLimitsTest` renames columns
of an 8 MiB definition on real workers. `CatchUpHeapTest`, for cause 4, failed before the fix.

**Original scripts.** `alter_table_history_exhausts_worker_heap.py` and `catch_up_batch_exhausts_worker_heap.py` exit with 0.

**Cost.** `FOR SYSTEM_TIME` and `UNDROP` no longer reach beyond the grace period in a cluster that retires no files. The formats
are unchanged. The first fix applies from feature level 3; see [commit-35](commit-35-adoption-lacks-undo-blob.md).
