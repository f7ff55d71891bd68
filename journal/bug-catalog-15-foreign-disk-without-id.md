# catalog-15: a foreign catalog disk without a cluster id blocks two empty replicas (open)

**Found by** a model tester with a history checker.

**Symptom.** One replica has the disk of another cluster, from a release without cluster ids, and the two others are empty. They copy its log, and the catalog then waits for an operator. Reads go on, and nothing is lost.

**Cause.** Such a disk shows no id until its log is applied, which needs an election, so `PeerFilter` cannot tell it from the cluster's own disk before an upgrade.

**State.** No fix was tried. The replicas would have to give up an elected log by themselves once the witnesses contradict it, which today only an operator does.

**Test.** `KnownRecoveryBugsTest.emptyReplicasIgnoreAForeignDiskWithoutAClusterId`, marked as expected to fail.
