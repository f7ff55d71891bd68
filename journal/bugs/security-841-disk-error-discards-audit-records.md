# security-841: a full disk discards audit records

**Found by** a model tester of the operator's tools, in `41c27de6`.

**Symptom.** One worker's `data-directory` was full for 10 s. None of its nine logins, failed logins and denials of that time appeared in `system.audit_log`, also after space was freed. `/health` answered 200 without alerts.

**Cause.** `LogRecorder.writeSegments` removed the records from its queue before it wrote them, and an `IOException` dropped them uncounted.

**Fix.** Since `812a96c7`, `LogSpool` keeps a segment in memory until the disk has taken it, and serves it from there.

**Test.** `KnownOperatorBugsTest.auditRecordsOutlastAnErrorOfTheirDisk`, which failed before that commit. It moves the spool directory away, since a full disk needs a mount.
