# operations-945: the drop of a lost audit file also discarded intact ones

**Found by** a model tester of the fix of [operations-703](operations-703-lost-audit-file-blocks-backups.md). No release has it.

**Symptom.** During a restore, `DROP PARTITION` of the audit log also removed the files that had not been fetched yet.

**Cause.** It took `live_replica_count = 0` for proof of a loss.

**Fix.** Every holder must answer that it has no intact replica, and the restored backup must not supply one.

**Test.** `KnownOperatorBugsTest.anAuditFileWhoseHoldersAreStoppedCannotBeDropped`.

**Cost.** The statement waits for the holders' verification.
