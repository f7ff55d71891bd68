# operations-1080: `backup list` showed a damaged backup like a complete one

**Found by** a model developer, from a tester's lead.

**Symptom.** A backup with a missing file, or one that had failed `--verify`, was listed without a sign, so an operator could choose it for a restore, or delete an intact one instead.

**Cause.** The command read only the archives.

**Fix.** It applies the check of `--keep`, and warns on standard error. Its table and exit status are unchanged.

**Test.** `BackupDirectoryTest.keepDoesNotCountADamagedBackup` checks the warning. It has not run in its final form without the fix.

**Cost.** The command examines each data file once.
