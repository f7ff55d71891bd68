# security-1064: a denied `DECLARE` had two audit records

**Found by** a model tester of access control.

**Symptom.** Two records for one statement, in both protocols.

**Cause.** The cursor's query is a statement of its own, and both recorded the error.

**Fix.** The session remembers the last denial that it recorded, by identity.

**Cost.** None.

**Test.** `AccessPathTest.deniedCursorHasOneAuditRecord`, which failed before the fix.
