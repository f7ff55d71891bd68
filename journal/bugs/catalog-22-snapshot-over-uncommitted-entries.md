# catalog-22: a deposed leader set its log aside after a plain partition

**Found by** a model tester of the core.

**Symptom.** The new leader wrote a snapshot at an index within the former leader's uncommitted entries. After installing it, the former leader reported a contradiction of a
committed entry, set its log aside and raised an alert.

**Cause.** Raft discards the whole log if its entry at the snapshot's index has another term. `SegmentedRaftLog.onSnapshotInstalled` of Ratis 3.3.0 does so only if the log ends within the
snapshot. The uncommitted entries thus stayed below the commit index. Ignoring them in our check would have been worse: as a leader, the replica could send them to a follower.

**Fix.** Before an installation, the replica truncates its log at the snapshot's index if the terms differ. Ratis then discards the rest.

**A related defect, from the source only.** `RaftServerImpl.appendEntriesAsync` checks the term under the server's lock, appends after releasing it, and replies without another check. A follower
could vote for a shorter log and then acknowledge the former leader's entries. One lock now covers every request that changes the log or may raise the term, and an append that ends in a later term
is not acknowledged. `RaftReplicaTest.followerNeverBothVotesDuringAnAppendAndAcknowledgesIt` holds an append in that window by the log's read lock. It fails without the lock of the vote, and without the check of the term.

**Test.** `LeaderPartitionTest.deposedLeaderInstallsASnapshotWithoutAnAlert`, on real processes, which failed without the truncation.

**Original script.** `snapshot_makes_deposed_leader_diverge.py` exits with 0.

**Cost.** A vote waits for a running append's fsync.
