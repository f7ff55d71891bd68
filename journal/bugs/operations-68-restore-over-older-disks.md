# operations-68: a restore over older worker disks released its backup at once

**Found by** a model tester of the runbooks.

**Symptom.** Four workers were put back from disk images that were older than the backup, and the catalog was restored. No file listed `(backup)`, and the pin was deleted, although most files were only in the backup.
Once the directory was deleted, as the manual allows then, the table failed with XX001 for good. `UNDROP` also gave a table without its files.

**Cause.** The leader applied `RestoreRecovery` only if the recovery rule was not met. Three witnesses with old disks meet it among themselves.

**Fix.** It also applies it, and forces the epoch, if a read quorum of the reporting workers lacks the backup's last commit. A backup holds only stable commits, so those disks have gone back in time.
A single lagging worker of a larger cluster does not count, so a restore beside intact workers goes on as before.

**Not covered.** Only the workers that have reported before the leader serves are counted. By the code, if fewer than a read quorum of those is older than the backup and a further older disk starts later, the backup is released as before.
That needs newer metadata on enough witnesses, and three older disks. A model tester's script for it, with six workers, lost no file.

**Test.** `RestoreSimulationTest`. Its four cases with old disks failed before the fix.

**Original script.** `restore_over_older_disks_is_not_a_restore.py` exits with 0 for `files`, `undo` and `absent`.

**Cost.** Such a restore waits for every worker that the backup names, like any other.
