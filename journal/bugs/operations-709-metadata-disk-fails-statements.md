# operations-709: a worker's metadata disk fails its statements (partly fixed)

**Found by** a model tester of the promises of release 0.5.

**Symptom.** While a worker's metadata disk blocked, its statements failed after 12 s with a message that blamed the catalog and the witnesses. After a read error or corruption there, statements fail with XX001 for about a second.

**Cause.** The fence reported only the nodes whose answers it lacked. A blob is read from its mapped file by whichever thread needs it, and the copy from another node is made afterwards.

**Fix.** The fence's error names the blocked disk. `MetadataRepairWait` repeats the planning of a statement, and the execution of a query, every 200 ms until the copy has arrived.
Both steps were already safe to repeat. Waiting inside the read would block event loops, and the thread that applies that copy.

With only the planning repeated, 3 of 8 queries right after a corruption still failed. With both, none of 10 did.

**What is left.** Writes read metadata in further steps, up to their commit, and still fail with XX001. Repeating those needs a rule for statements that have consumed input or had effects.

**Test.** `MetadataDiskTest`. Its query failed before the fix. Its write is expected to fail.

**Cost.** If no node can supply the content, the error comes after 8 s.

## Second fix: buffered rows

The write of a transaction's buffered rows already reverts its changes when it fails, so it now waits and repeats too. That covers `INSERT ... VALUES` up to the preparation of its commit.
`CommitFailureTest.writeOfBufferedRowsWaitsForTheCopyOfACorruptMetadataFile` injects the error; its case without a batch failed before.

In nine writes of six kinds on real processes, before this fix, none failed. In the eight whose logs show it, the fence or the planning met the corruption first, and waited.

| Option for the rest | Why not |
|---|---|
| Wait inside the read, on session threads only | Not built. Such a thread may hold a monitor that an event loop, or the thread that applies the copy, needs |
| Execute the statement again after a rollback to an implicit savepoint | Not built. A savepoint writes all buffered rows, `COPY` has consumed its input, and an error after the send must not repeat the commit |
| Verify all blobs of the target while planning | Each small insert would read the manifests of its whole table |
