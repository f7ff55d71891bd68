# catalog-12: catching up on small deltas exhausted the heap

**Found by** a model tester of the catalog.

**Symptom.** A worker that had missed 700 `DROP PARTITION` statements on 20,000 partitions logged an `OutOfMemoryError`.

**Cause.** Each delta rewrote all manifests, and `LocalMetadata` kept the state after every delta of a batch.

**Fix.** A batch ends once it has created 8 MiB of blobs. [catalog-6](catalog-6-alter-history-heap.md) has the related bounds.

**Test.** `CatchUpHeapTest`, which failed on 6b86ebf8. `catch_up_batch_exhausts_worker_heap.py` exits with 0.

**Cost.** A witness that catches up syncs its log once per 8 MiB of created blobs.
