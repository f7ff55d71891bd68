# operations-710: `--keep` of a copied cluster deleted the original's backups (open for a clone with the same hosts and paths)

**Found by** a model tester of earlier leads.

**Symptom.** A copy of a stopped cluster's directory ran `backup create --keep 1` on the original's backup directory, and deleted its only backup.

**Cause.** The copy has the original's id, and its history contains every commit of that backup.

**Fix.** Each backup records the hosts of its catalog, and the data directory of the node whose configuration the command read. `--keep` deletes only backups with the same directory and a common host, and names the others. That includes those of earlier releases, since a rehearsal of an upgrade is a likely reason for a copy.

The name of the machine that runs the command was rejected as the source, since that of a scheduled container changes with every run.

**Test.** `BackupDirectoryTest.keepSparesTheBackupsOfTheClusterThatThisOneWasCopiedFrom`.
`keepSparesTheBackupsOfAnOriginalWithTheSameHostsAndPaths` restarts the nodes on copies of their data directories at the same paths, and is expected to fail: `--keep 1` deletes the archive and the data file of the original.

**Cost.** After an upgrade or a move, the operator deletes the earlier archives once. A clone with the same host names and paths, as in an isolated network, still looks like its original; only backups with commits that it lacks are safe from it.
