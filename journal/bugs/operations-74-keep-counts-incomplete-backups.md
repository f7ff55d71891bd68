# operations-74: `--keep` can delete the last complete backup (open)

**Found by** a model tester of the operator's tools.

**Symptom.** After a file was lost and its partition dropped, `--keep 2 --verify` deleted the only backup that had the file.

**Cause.** `BackupRetention.deleteOldBackups` counts every readable archive, and runs before the verification.

**Not fixed,** and it has no test.
