# catalog-10: versions and votes were reported as durable too early

**Found by** a model's review of the code, and a system call trace.

**Symptom.** Not seen on a cluster. In a test, a witness acknowledged version 5 after one exception in a snapshot listener, and had
version 3 after a restart.

**Causes.**

1. `LocalMetadata` published a state before it stored it, and handled only `IOException`. Any other failure left a gap in the
   log. Later appends were synced and reported, but a replay stops at the gap.
2. An unchecked failure of a background checkpoint was thrown again by every later `join`.
3. Ratis never calls fsync on a directory, so a power loss could undo the rename of a vote or the creation of a segment.

**Fix.** A listener's failure is logged and affects nothing else. Any failure of the storage marks it as failed, so the witness
reports nothing until it has written its whole state again. A failed checkpoint keeps the logs, and is repeated. The catalog syncs
its log directory before a vote leaves the replica, and in `StateMachine.DataApi.flush`, which Ratis calls before it counts
entries as durable, if the segment names have changed. It syncs the parent directories at start and after it installs a snapshot.

**Tests.** `WorkerStorageFaultTest.witnessKeepsAcknowledgedVersionsAfterAnUncheckedFailure`, and
`CatalogStorageFaultTest.directoryOfEveryLogIsSynchronizedAfterAnElection`, which records the fsync calls. Both failed before the fix.
There is no original script, and no power loss was simulated.

A later system call trace of two replicas during an election showed the fsync of the directory after each rename of the vote, and after the creation of the new segment.
A model tester then saw in the code that a segment which is truncated away and created again under its name got none. The open segment is now also compared by its inode and creation time
(`RaftDirectoryTest`, which failed before).

**Cost.** One directory listing and one `stat` per flush of the Raft log, and one fsync per vote and per new segment.
