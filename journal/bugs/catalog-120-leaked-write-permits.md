# catalog-120: expired commits leaked the write permits of Ratis

**Found by** a model that compared the code with the sources of Ratis 3.3.0.

**Symptom.** After 4,096 refused appends in one term, the leader accepted no entry, went on leading, and reported no failure.

**Cause.** The [deadline of a commit](commit-7-late-commit.md) was tested in `preAppendTransaction`. Ratis takes a permit and the entry's bytes from its limits before that call, and returns neither if it throws (RATIS-2722).

**Fix.** `RaftRequests` tests the precondition before Ratis sees the entry, under a lock that every append takes. Ratis assigns the index before the submission returns, so no entry of the same term can come in between.
The process may still pause after the test, lose the leadership and regain it. So the entry names its term, and `preAppendTransaction` compares that. This refusal leaks too, but the lock admits one entry at a time, so at most one per term.

| Option | Why not |
|---|---|
| Count refusals, and start a new term at half of either limit | An election, and 40003 for the commits in flight, exactly when the catalog is overloaded |
| Refuse in `startTransaction`, before the permit is taken | It runs outside the lock that orders the log |
| Append an empty entry instead | An fsync on three disks for each refusal |

**Tests.** `RaftReplicaTest.refusedEntriesKeepNoWritePermit` failed before the fix. `entryIsRefusedIfTheTermChangesAfterItsPrecondition` covers the new window.

**Cost.** The handover to the client thread of Ratis is now serial. The wait for the disk and the followers is not.
