# operations-703: a lost file of the audit log could not be discarded

**Found by** a model tester of the operator's tools.

**Symptom.** After the restore of a backup that lacked one such file, the restore never completed, every backup exited with 1, and the removal of a holder was refused, for up to 400 days.

**Cause.** The remedy for a lost file is to drop its partition, but no statement could name the table of a system log.

**Fix.** A superuser can run `DROP PARTITION` on `pg_log.audit_log` and `pg_log.query_history`, as `system.files` names them. It removes only the files without a live replica, fails if there is none, and is audited.

**Test.** `LostFileTest.onlyALostFileOfTheAuditLogCanBeDropped`.

**Cost.** A superuser can discard a file of the audit log while all its holders are down. That is the only way on after they are lost for good.
