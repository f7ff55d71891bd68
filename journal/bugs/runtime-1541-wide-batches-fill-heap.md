# runtime-1541: a burst of `SELECT *` on a wide table filled the heap

**Found by** a model tester of limits. Release 0.5 has it too.

**Symptom.** 500 sessions that each read 1,000 rows of 1,600 `bigint` columns ended a worker with a heap of 2 GB. Its inboxes held 1,515 MB.

**Cause.** A scan's batch had up to 2,048 rows whatever its width, here 13 MB, and a stream takes one whole batch whatever its window. Permits assume small batches.

**Fix.** `ScanProgram` bounds a batch to 256K values. With such a bound the finder's script passed in its one run, with 500 answers in 58 s.
That did not suffice on a heap of 400 MB, where 16 scanners of 18 MB each were live. So a scan's pages above 4 MiB now count as in-flight bytes, which size its permit.

**What failed.** Keeping a sender's pipeline until its last batch was consumed, and asking for admission before a wide batch reaches the sink. The test still ended the worker with each, and neither was kept.

**Cost.** A scan of over 128 columns has shorter batches, and a selective one of over 32 shorter steps. Not timed.

**Left.** Joins are bounded since [runtime-1762](runtime-1762-wide-joins-fill-heap.md). Projections are bounded since [runtime-1643](runtime-1643-wide-projections-fill-heap.md).

**Test.** `SessionHeapTest.aBurstOfWideResultsWaitsForMemory`, which ended the worker in three runs without the whole fix.
