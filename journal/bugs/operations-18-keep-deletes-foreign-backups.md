# operations-18: `backup create --keep` deleted another cluster's backups, and the files of a running restore

**Found by** a model tester that followed up earlier leads.

**Symptom.** A second cluster backed up into the first one's directory, and `--keep` deleted all of the first one's backups. During a
restore, `--keep` on the source deleted the files that the restore still needed.

**Cause.** `--keep` chose archives by number alone, and nothing recorded a restore.

**Fix.** `BackupRetention` refuses a directory whose newest readable backup has another cluster id. A restored copy now has its own
(operations-1). A copy that 6b86ebf8 restored is told from its source by its `(backup)` member. With equal ids, `--keep` deletes only backups
whose commits the cluster has. A restore writes a copy of its archive to `restores/`, whose files `--keep` retains, and the catalog replica
deletes it once no replica set names the backup. The pin is written before the archive's existence is checked, and `--keep` lists the pins
after it has deleted the archives, so no lock is needed. A lease was rejected: a large restore has no known duration.

An unreadable archive no longer ends `backup list` or `--keep` (part of operations-14). The command reads its node's stored membership view,
so it works without the health service (also operations-14). A leftover `format-version.tmp` no longer blocks a directory (part of operations-20).

**Tests.** `BackupDirectoryTest`. All its cases failed on 6b86ebf8.

**Original scripts.** Both pass, the first also with `--unrelated`. The control of `backup_keep_breaks_running_restore.py` backs up restored copies into their source's directory, which is
now refused, so that control ends in a harness error.

**Cost.** A cluster that is restored as a new one needs a new backup directory. An abandoned restore keeps one backup's files until its
pin is deleted. Two copies that 6b86ebf8 restored from one source, or a copied cluster directory, still share an id. Each can then delete
the backups that precede their divergence.
