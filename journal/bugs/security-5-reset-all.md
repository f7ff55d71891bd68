# security-5: `RESET ALL` undid `SET ROLE`

**Found by** a model tester of clients: a pooled session regained its login role.

**Cause.** The role is a setting, and `RESET ALL` cleared all of them. PostgreSQL exempts it.

**Fix.** `RESET ALL` keeps the role. `RESET ROLE` and `DISCARD ALL` end it, as in PostgreSQL.

**Test.** `LoginTest.resetAllKeepsTheRole`, which failed before the fix.

**Cost.** A program that ended `SET ROLE` with `RESET ALL` must send `RESET ROLE`.
