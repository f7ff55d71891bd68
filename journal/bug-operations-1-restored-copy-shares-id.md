# operations-1: a cluster restored as new kept its source's id

**Found by** a model tester of the operator's tools.

**Symptom.** Workers of a restored copy took replicas of the source's files. One disk of the copy, started in the source, replaced the
source's history.

**Cause.** The cluster id is the id of the first epoch, and the restore only appended an epoch. To the source, the copy looked like a
recovery that had superseded its later commits.

**Fix.** `Lineage.startCluster` gives the restored state one epoch with a new random id. It keeps the first write id, which tells the files of
the earliest releases from later ones. The id is in the seed, not drawn by the first leader: a seed without an id would be an ancestor of the
source's state, and a worker of the source could take precedence over it. Each replica's seed has its own id, and the first leader's wins.

**Test.** `BackupDirectoryTest.aRestoredCopyIsAnotherClusterToDisksAndToTheBackupDirectory`, which failed on 6b86ebf8.

**Original script.** Both pass, and so do the variants `worker` and `running` of the one that swaps a disk.

**Cost.** None in format or protocol. A copy that 6b86ebf8 has already restored keeps the shared id; back it up and restore it again to change that.
