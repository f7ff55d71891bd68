# operations-840: `backup create` hung on one worker's blocked disk or mount

**Found by** a model tester of the operator's tools.

**Symptom.** With one of four workers blocked, the command had no end and no output, and held the directory's lock.

**Cause.** The worker's copies had no watchdog, and the command waits two hours for a batch.

**Fix.** They run through [`BackupMounts`](operations-706-blocked-backup-mount-stops-restoration.md), whose probe also writes. The command then asks the other holders. A call on a blocked storage disk fails by that disk's own watchdog.

**Test.** `BackupMountsTest`.

**Cost.** A probe every few seconds while a batch runs.
