# operations-29: `cluster start --restore` returned before the files were replicated

**Found by** a model that read the command.

**Symptom.** With a worker that started late, the command returned while files had one replica. A user may delete the backup at that point.

**Cause.** The workers that are present take a replica set from the backup, and repair adds later ones. The command waited only for the first step.

**Fix.** It also waits until every file has three replicas, or one on each worker.

**Test.** `BackupTest.aRestoreReturnsOnlyWhenALateWorkerHasItsReplicas` failed without the fix.

**Cost.** The command waits for those copies.
