# commit-1700: the removal of a worker failed open transactions

**Found by** a model tester with the independent checker. Release 0.5 has it too.

**Symptom.** A transaction had written a file, and `node remove` then retired one of its three holders. Later reads of the transaction and its `COMMIT` failed with 40001, although two replicas remained. Nothing was lost.

**Cause.** `FileResolver` refused a new file with any removed holder.

**Fix.** The commit omits removed holders if two others remain, and repair adds the third. `GuardedMetadataService` omits them before it counts confirmations, since a removed worker may still run.
From feature level 7 `FileResolver` does the same, for the transaction's own reads and for a removal that enters the log after those checks. A removal already accepted such a file in the opposite order.
With fewer than two remaining holders the transaction still fails with 40001.

**Tests.** `RemovedHolderTest`. Its cases `commitOmitsARemovedHolderIfTwoRemain` and `removedHolderThatStillRunsConfirmsNoFile` failed before the fix.

**Cost.** Such a file has two replicas until repair. Feature level 7 accepts a request that earlier levels refuse.

A model tester paused the catalog so that a removal entered the log between a commit's checks and the commit, while another holder was dead. Ten of 32 files then had one live replica for about 1 s.
That was reported as commit-1901, and is not counted as a defect: the same two concurrent requests in the other order gave that state before, and a removal promises one intact replica.
