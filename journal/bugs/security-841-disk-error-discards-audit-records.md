# security-841: a full disk discards audit records (open)

**Found by** a model tester of the operator's tools, in `41c27de6`.

**Symptom.** One worker's `data-directory` was full for 10 s. None of its nine logins, failed logins and denials of that time appeared in `system.audit_log`, also after space was freed. `/health` answered 200 without alerts.

**Cause.** `LogRecorder.writeSegments` removes the records from its queue before it writes them, and an `IOException` drops them uncounted.

**Untried fix.** Remove them only after the write, and let `readSegments` serve the queue while the spool cannot be written.

**Test.** `KnownOperatorBugsTest.auditRecordsOutlastAnErrorOfTheirDisk`, which is expected to fail. It moves the spool directory away, since a full disk needs a mount.
