# runtime-708: clients that read slowly ended the worker

**Found by** a model tester of load.

**Symptom.** 300 sessions that did not read their results held 2.3 MB each, and the worker exited or stopped answering.

**Cause.** A session that is blocked in a write holds a decoded batch and its output buffer. Only batches above 1/32 of the pool were charged.

**Fix.** The spool stores a result in slices of 1/8192 of the heap, and the output buffer is flushed at half of that, so 1,000 senders fit. Any larger batch, and the row group of a Parquet export, is charged to `senders`. `SHOW PARTITIONS` and `RETURNING` use the same path.

Charging every batch instead would let stalled clients delay all results. A batch that repeats few values stays whole, since each slice would hold its own copy of them. The replay of a `COPY` addresses batches by index, and so is not sliced.

**Cost.** More and smaller writes to the spool and the socket on heaps below 2 GB. Their time was not measured.

**Test.** `SessionHeapTest.aBurstOfResultsThatNobodyReadsHoldsOnlyChargedMemory`, which fails on 0.5, and `ResultSpoolTest.storesRowsOfUnevenSizeInSlicesButARepeatedValueOnce`. The original script exits with 0, also with 2 GB and 990 sessions.
