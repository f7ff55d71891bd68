# security-946: a restricted table that was swapped out got the default privileges

**Found by** a model tester of the fix of [security-716](security-716-schema-refresh-drops-policies.md).

**Symptom.** After two renames had swapped a table with a policy, a `REFRESH TABLE` before the next refresh of the schema let a restricted role read the former rows under their new name.

**Cause.** That refresh replaced the UUID by which the schema's refresh recognizes the rows.

**Fix.** The refresh state keeps the last 100 former UUIDs.

**Test.** `IcebergEntriesTest.tableThatWasSwappedOutGetsNoDefaultPrivileges`.

**Cost.** A refresh by a worker of release 0.5, during an upgrade, forgets them.
