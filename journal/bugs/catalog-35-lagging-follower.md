# catalog-35: a lagging follower could depose the leader again and again

**Found by** a model's review of the fix of [catalog-11](catalog-11-useless-leader.md). It was not reproduced on a cluster.

**Symptom.** By the code: a leader without a majority of the witnesses steps down every 4 s while a follower reaches a majority of a former set.

**Cause.** Each replica judged by the witnesses that it had applied, and the leader did not compare the sets.

**Fix.** Only a follower with the leader's witnesses counts.

**Test.** `LeadershipMonitorTest.followerThatReachesFormerWitnessesIsNoBetterLeader` fails if the comparison is removed.
On a cluster the case also needs a partition, since workers report to a follower only while they reach no leader.

**Cost.** None.
