# catalog-30: two intact replicas elected no leader

**Found by** a model developer, from two failures of `CommitTest.concurrentWritesAreAppliedExactlyOnceAcrossFailovers` in 134 runs.

**Symptom.** A replica restarted and caught up under writes, and the leader then stopped. The two running replicas, both at the same version, elected nobody for the 40 s observed, and gave no reason.

**Cause.** Derived from the code, not from a trace of those runs. A restarted replica votes only for logs as advanced as the best that it has seen. That entry can be one that only the
leader has. The bound follows the running replicas until the replica has caught up, and was then frozen for good.

**Fix.** A replica drops the bound when it has caught up. Its own log then has everything that it may have acknowledged, so Raft's comparison suffices.

**Test.** `VotingGuardTest.caughtUpReplicaDoesNotRequireAnEntryThatOnlyTheLeaderHad`, which failed before the fix. The failover test then passed 150 of 150 runs, which at the earlier rate is only moderate evidence.

**Cost.** None.
