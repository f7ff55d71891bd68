# operations-845: `--verify` succeeds although an older backup's archive is corrupt

**Found by** a model tester of the operator's tools, in `41c27de6`.

**Symptom.** With one flipped bit in `metadata/1`, `backup create --verify` exited with 0, and `backup restore --number 1` failed. A corrupt data file of that backup gives status 1.

**Cause.** `BackupWriter.verifyBackups` skips an archive that it cannot read.

**Fix.** It throws for such archives once all backups are verified.

**Test.** `KnownOperatorBugsTest.verifyFailsForACorruptArchive`, which failed before the fix.
