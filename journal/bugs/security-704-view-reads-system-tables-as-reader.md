# security-704: a view read system tables with its reader's privileges

**Found by** a model tester of access control.

**Symptom.** A role replaced its view, which a superuser's materialized view reads, by one on `system.query_history` and `system.partitions`. After the refresh it read other roles' statements and partition values.

**Cause.** System tables were bound to the session's catalog, whatever view named them.

**Fix.** `Viewers` holds the reader and the owner of each enclosing view, and every rule of visibility must hold for all of them. The innermost owner alone is not enough: a role could wrap a superuser's view in its own.
The owner's privileges alone, as for tables, were rejected. Each existing view of a superuser on `system.queries` would then have shown all statements to its readers after the upgrade.

**Cost.** A view of one ordinary role on `system.queries` shows another ordinary role nothing. A superuser's view on `system.audit_log` still needs a reader in `pg_monitor`.

**Test.** `AccessPathTest`, for seven system tables, directly, nested and through a materialized view.
