# catalog-122: closing Ratis could deadlock

**Found by** a model that read the later commits of Ratis (RATIS-2719).

**Symptom.** A replica that restarts its log after a disk error, or stops, could hang for good.

**Cause.** `SegmentedRaftLog.close` holds the write lock while it joins the cache eviction thread, which may be waiting for that lock.

**Fix.** The state machine's `close` ends that thread first. Ratis calls it before it closes the log, also when it closes a server by itself. The thread is in a private field, which `CacheEviction` reads at every start,
so a version of Ratis without it fails every test at once.

| Option | Why not |
|---|---|
| Close with a timeout | The stuck server keeps the lock of the directory, so only an exit would help |
| Interrupt the closing thread | It belongs to a pool of Ratis, and the interrupt would also close the files that it flushes |
| Find the thread by its name | Replicas of different clusters in one JVM have equal names |

**Test.** `RaftReplicaTest.closeEndsDuringACacheEviction` queues both threads behind a read lock, and deadlocked before the fix.
