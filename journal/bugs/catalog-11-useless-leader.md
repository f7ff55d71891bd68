# catalog-11: a leader with a blocked disk, or without workers, kept leading

**Found by** model testers of disks and of the catalog.

**Symptom.** All writes failed for as long as the leader's file system was frozen, or its links to the workers were cut, although two replicas were healthy.

**Cause.** Ratis keeps a leader for as long as its heartbeats are answered, and commits nothing beyond the leader's own flush index. Our supervisor thread also blocked on the frozen
file system, in the deletion of a file that did not exist.

**Fix.** `LeadershipMonitor` makes the leader step down if, for 4 s, its flush index stands still behind a follower's, or a majority of the witnesses reports to another replica and not to it.
Both conditions show that a better leader exists, so a slow or empty cluster holds no elections. The replica then stands for no election for 3 s, and a blocked disk raises an alert. At most 512 requests
of other replicas wait for a blocked disk.

**Test.** `LeaderPartitionTest.leaderThatReachesNoWorkerMakesWay`, on real processes, which failed without the step-down. `LeadershipMonitorTest` has the decision about the disk; only the original script freezes a real one.

**Original script.** `hung_leader_disk_stops_all_writes.py` and `leader_without_workers_keeps_leadership.py` exit with 0.

**Cost.** An election if the leader's fsync takes over 4 s longer than a follower's. One optional field in the replicas' status.
