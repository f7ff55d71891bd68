# security-717: the query history showed `CREATE ROLE` without `SUPERUSER`

**Found by** a model tester of the web page.

**Symptom.** A statement with a password appeared as `CREATE ROLE boss PASSWORD <redacted>`, without its other options.

**Cause.** The history had a redaction of its own, which rebuilt the statement.

**Fix.** It uses that of the audit log, which replaces only the password.

**Cost.** None.

**Test.** `AccessPathTest.historyShowsAllOfAStatementButItsPassword`.
