# runtime-1762: a burst of wide joins or constants filled the heap

**Found by** a model tester of the fix of [runtime-1643](runtime-1643-wide-projections-fill-heap.md), and by a model developer from that bug's remainder. Release 0.5 has it too.

**Symptom.** 200 sessions that each joined 4,000 narrow rows to four rows of 501 columns ended a worker with a heap of 600 MB. So did 500 constants beside one column.
With the wide table as the probe side, with `generate_series`, with 500 copies of one column, and with a chain of eight projections of 60 columns, the worker answered all 200, in one run each.

**Cause.** A build side's columns and constants take no memory in a batch, so neither a scan's nor a projection's bound covered them. The result copies them, to 16 MB. Permits assume small batches.

**Fix.** `BatchSplitter`, which already slices the long values of every operator's output, also slices a batch of over 128 columns that has over twice the rows of a scan's batch of that width.

**Cost.** Such a batch is copied once more, into slices. A model tester measured 200 sums over a join of a million rows to a table of 201 columns: 998 instead of 264 ms of processor time (medians of 10, alternating, at a load average of 110). Over that join, `ORDER BY ... LIMIT 10` took 176 instead of 39 ms, and a selective filter 154 instead of 21 ms (reported as runtime-1921).
Slicing only ahead of the operators that copy would avoid that, and was not tried. Batches of up to 128 columns are unchanged.

**Test.** `PipelineCompilerTest.wideOutputOfAJoinIsSliced`, whose three wide cases failed without the fix. `projectionBoundsTheComputedValuesOfABatch` had required one batch for 501 columns. It now requires slices for those, and one batch for 128.
Both bursts of the developer passed in two of two runs. The tester's script passed four bursts of joins, and one each of aggregates and windows.
