# security-921: a size function in a view used its reader's privileges alone

**Found by** a model tester of the fixes of access control, as a site that [security-704](security-704-view-reads-system-tables-as-reader.md) had missed.

**Symptom.** A superuser's materialized view over a role's view with `pg_table_size` stored the true size of a table under row security, which that role could then read.

**Cause.** A catalog function is evaluated with the session's catalog, and does not know the view that called it.

**Fix.** Inside a view the four size functions are bound to `$call_in_view`, which takes the owners' ids. Other functions still run with the reader's privileges, as in PostgreSQL. That costs nothing.

**Test.** `AccessPathTest.viewShowsOnlyTheSizeThatItsOwnerMaySee`.
