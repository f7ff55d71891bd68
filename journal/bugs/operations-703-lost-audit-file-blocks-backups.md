# operations-703: a lost file of the audit log could not be discarded

**Found by** a model tester of the operator's tools.

**Symptom.** After the restore of a backup that lacked one such file, the restore never completed, every backup exited with 1, and the removal of a holder was refused, for up to 400 days.

**Cause.** The remedy for a lost file is to drop its partition, but no statement could name the table of a system log.

**Fix.** A superuser can run `DROP PARTITION` on `pg_log.audit_log` and `pg_log.query_history`, as `system.files` names them. It removes only the files of which every holder has answered that it has no intact replica, and that no restored backup supplies. It fails if there is none, and is audited.

The first version took `live_replica_count = 0` for proof. During a restore that also dropped intact files ([operations-945](operations-945-drop-discards-intact-audit-files.md)).

**Test.** `LostFileTest.onlyALostFileOfTheAuditLogCanBeDropped`, and `KnownOperatorBugsTest.anAuditFileWhoseHoldersAreStoppedCannotBeDropped`.

**Cost.** Holders that are lost for good must first be started with empty data directories.
