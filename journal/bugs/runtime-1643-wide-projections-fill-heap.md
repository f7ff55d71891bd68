# runtime-1643: a burst of wide projections filled the heap

**Found by** a model tester of the fix of [runtime-1541](runtime-1541-wide-batches-fill-heap.md). In one run of release 0.5 the worker did not exit, but all 200 statements failed, and another role waited 56 s.

**Symptom.** 200 sessions that each computed 500 `bigint` columns from 2,500 rows of one column ended a worker with a heap of 600 MB, in two of four runs.

**Cause.** Only a scan bounded the values of a batch. A projection kept the row count of its input, so a narrow batch grew to 8 MB. Permits assume small batches.

**Fix.** `ProjectOperator` takes its input in slices, with the scan's bound of 256K values applied to the leaves of its computed columns. Forwarded columns and literals do not count.

**Cost.** A projection that computes over 64 columns and fields has shorter batches, and copies its input into slices. Not timed. Narrower ones are unchanged.

**Left.** Joins, constants and chains of projections, until [runtime-1762](runtime-1762-wide-joins-fill-heap.md).

**Test.** `PipelineCompilerTest.projectionBoundsTheComputedValuesOfABatch`, whose two wide cases failed without the fix. The original script passed in three of three runs, at load averages of 30 to 48, each with 200 answers in 18 to 25 s.
