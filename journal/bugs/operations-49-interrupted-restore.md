# operations-49: an interrupted `cluster start --restore` left a directory that started as an empty cluster

**Found by** a model tester of restores and upgrades.

**Symptom.** After SIGINT or a full disk, the repetition was refused with "already has one", and `cluster start` served a cluster without tables. The backup stayed intact.

**Cause.** The command wrote `cluster.json` before the seeds, and a replica of a new cluster bootstraps if it has none.

**Fix.** The file `restore-incomplete` exists from before `cluster.json` until the last seed. While it does, no node starts, and `--restore` deletes the seeds and pins of the earlier call and starts over.
It is written only after the directories have been found to hold no catalog, so a repetition deletes nothing else. An invalid `--set` is refused before anything is written.

**Test.** `BackupTest.aRestoreThatFailedBeforeItsNodesStartedCanOnlyBeRepeated` failed without the fix.

**Original script.** `interrupted_restore_starts_empty_cluster.py` passes with the variants `sigint`, `partial` and `full-disk`.

**Cost.** One empty file.
