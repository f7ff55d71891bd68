# runtime-1442: unexecuted portals and the keys of buffered rows were not charged

**Found by** a model developer, from two leads on memory. By its code, release 0.5 has both.

**Symptom.** Each of 100 sessions held about 280 kB outside every quota after `Bind` and `Sync` of a query on 2,000 files, and about 1.1 MB after an `INSERT` of 5,000 keys in a transaction. The test allows 200 KiB.

**Cause.** A request returned the memory of its plan at `Sync`, while the unnamed portal kept the plan; a first named portal was charged and never refused. `InsertBuffer` counted only the values of its rows, and not its set of keys or the rows that wait for their check.
Half of the second figure was the statement's syntax tree, which a transaction block kept for a retry that only an implicit transaction gets. A class histogram showed that after the first fix.

**Fix.** At the end of a request, an unexecuted portal discards a plan that was large enough to be charged. `Execute` plans again on the snapshot of `Bind`, and waits for the memory like any statement.
`InsertBuffer.estimateRetainedBytes` adds the rows and keys that are held as objects, so the buffer is written sooner when the quota is full. A block keeps no statement.

**Cost.** Such a portal is planned twice. A stable function that the plan folds, such as `current_setting`, then has its value at `Execute`, as in PostgreSQL.

**Test.** `SessionHeapTest.portalsThatAreBoundAndNotExecutedHoldOnlyChargedMemory` and `bufferedRowsWithKeysHoldOnlyChargedMemory` failed before the fix. No test measures the unchecked rows, which exist only within a pipeline.
