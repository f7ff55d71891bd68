# runtime-707: a burst of results of 4 MB filled the heap

**Found by** a model tester of load.

**Symptom.** Of 500 queries at once, 487 ran together, and the coordinator was declared dead.

**Cause.** A short query stopped counting for admission after 100 ms, so a slow worker ran ever more. Their batches in flight, and the batches that their spools had not written yet, were outside the pool.

**Fix.** A coordinator runs at most one short query per 8 MiB of heap, and as many large ones. Others wait without a timeout. The spools count their unwritten bytes together, and beyond the size of the quota `results` a query keeps its slot until its own are written.

**Cost.** Many slow queries that count as short can delay further ones of their role. Queries of system tables and `cancel_query` are exempt. The bound is per coordinator; [runtime-900](runtime-900-burst-on-the-holders-of-one-file.md) adds one for a worker that scans for many.

**Test.** `AdmissionControllerTest.queriesThatHaveLeftTheShortLaneStillCountTowardTheBoundOfTheHeap`, `ResultSpoolTest.theUnwrittenBatchesOfAllSpoolsHaveABound`, and the burst of `SessionHeapTest`, which fails on 0.5. The original script gets 500 results, and 990 with 2 GB.
