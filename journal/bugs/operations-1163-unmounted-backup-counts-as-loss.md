# operations-1163: the audit log's `DROP PARTITION` discarded files of an unmounted backup

**Found by** a model tester of the operator's tools.

**Symptom.** A restored cluster started without its backup's mount. The statement succeeded, and the records were gone after the mount had returned.

**Cause.** The fix of operations-703, which was never released, took a failed copy from the backup for proof that it lacks the file.

**Fix.** For a file that still lists `(backup)`, the statement makes the check of `backup create`, and fails with 55000 if the directory is not accessible. Its hint says how to give up a lost backup.

**Test.** `LostFileTest.aFileOfTheAuditLogIsNotLostWhileItsBackupIsNotMounted` failed before the fix.

**Cost.** Giving up a lost backup needs a restart of the catalog replicas.
