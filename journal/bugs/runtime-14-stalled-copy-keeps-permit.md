# runtime-14: a client that stalled inside a long `COPY` row kept its permit

**Found by** a model reviewer of the promises.

**Symptom.** A client that stalled inside a `COPY` row of over 8 MiB kept its permit, and other large queries could wait for it.

**Cause.** The write checked for a stall only between chunks of rows, and then read the spool with a blocking stream.

**Fix.** The reader never waits for the client. If a row is incomplete, it returns to the row's start, which the spool still has, and
tries again when the spool is full or the input has ended. Keeping the partial row in the heap was rejected: without a permit, nothing
would bound the memory of many stalled clients. A Parquet upload had the same wait after a file without rows, and no longer does.

**Test.** `OverloadTest.aLoadThatStallsInsideALongRowGivesUpItsPermit`, which now also completes the row. On the commit before the fix, it timed out waiting for the permit.
`RowSplitterTest` interrupts CSV and binary input at every chunk.

**Cost.** The spool of a `COPY` has 256 KiB more, so that it holds the longest row. The start of an incomplete row is read twice.
