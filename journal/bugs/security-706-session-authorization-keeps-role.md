# security-706: `SET SESSION AUTHORIZATION DEFAULT` kept `SET ROLE`

**Found by** a model tester of clients.

**Symptom.** The next client of a pool that resets with it ran as the last client's role.

**Cause.** `SessionSettings` ignored the reset, since the session's user cannot change.

**Fix.** It sets `role` to `none`. `RESET ALL` still keeps the role, as in PostgreSQL.

**Cost.** None.

**Test.** `AccessPathTest.resetOfTheSessionAuthorizationEndsSetRole`.
