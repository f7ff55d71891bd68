# operations-46: concurrent removals could both commit during a rolling upgrade

**Found by** the model that fixed [operations-31](operations-31-concurrent-removals-lose-files.md).

**Symptom.** Below feature level 4, two removals that had verified a file for each other could both succeed, if their commits were under way at the same time.

**Cause.** The catalog of those levels does not know `VerifyReplicas`, so each coordinator decided it on its own snapshot.

**Fix.** `SetExtension` can compare and set a field at every level. Each removal now changes the cluster's field `CLUSTER_LAST_REMOVAL`, and removals and repairs require the value of the snapshot on which they decided.

**Limit.** Nodes of 6b86ebf8 neither check nor change that field, and no commit of files does. So until the upgrade is complete, a removal through such a node
is as unsafe as in that release, and a file that is committed during the removal's own commit is not verified. That is [operations-67](operations-67-file-committed-during-removal-below-level-4.md).

**Test.** `CommitGuardTest.concurrentRemovalsConflictBelowFeatureLevel4` failed without the fix. There is no script. Three removals succeeded on a real cluster whose catalog and four of six
workers ran 6b86ebf8, and no node logged an error.

**Cost.** One optional field, which 6b86ebf8 retains. Below level 4, any two removals whose commits overlap conflict, and `node remove` starts over.
