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

## A second cause

`restored_copy_takes_replicas_of_source_cluster.py` passed once and failed in a later run, at a load average of 183. The copy's workers were empty and shared the source's
health service. If their own catalog did not serve first, they copied the metadata of a source worker, and with it the source's id. They also accepted replicas before they had any id.

**Fix.** An empty worker copies only from a peer with the same `catalog-addresses`, and accepts no replica until it has metadata.

**Test.** `OperatorMistakeTest.anEmptyWorkerOfAnotherCatalogTakesNeitherMetadataNorReplicas`, which failed before this fix.

**Original script.** Since catalog-21, the copy's catalog waits for the workers that the shared health service lists, and names them. The script asserts that the copy serves, so its
set-up no longer holds. With that assertion removed, all 80 files had three replicas in the source, and the rows stayed readable (one run, and another at 15db1064). The copy's `/health` named the three workers of the source.

**Cost.** One optional field; a peer of 6b86ebf8 does not send it, and is trusted as before. When a second worker joins a cluster of one, writes fail until it has its metadata.
