# operations-706: a blocked backup mount stopped the restoration of replicas

**Found by** a model tester of the operator's tools.

**Symptom.** Long after a restore, a worker lacked replicas while the other holders were down. It looked for them in the old backup directory, whose mount hung, and restored nothing after they had returned.

**Cause.** Calls on the backup directory had no timeout, and held the permits of repair.

**Fix.** `BackupMounts` probes a directory while a job waits, and fails its jobs once a probe has not returned for 30 s. Later jobs fail at once until it does. Such a failure does not count as a lost file.

Consulting the backup only for sets that list `(backup)` would not help during a restore, and would give up a last copy of a file that the cluster has lost.

**Test.** `BackupMountsTest`.

**Cost.** The first repair that meets the blocked mount waits about 33 s.
