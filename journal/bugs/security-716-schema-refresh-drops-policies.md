# security-716: a refresh of an external schema dropped a table with its policies

**Found by** a model tester of the journal's leads.

**Symptom.** A table that left its namespace for a moment, as between two renames, came back without row security and with the default privileges. A listing of `{}` dropped every table.

**Cause.** One listing without the name dropped the table.

**Fix.** A table is dropped only if the catalog also answers that it has no such table, and the drop is reported. One with row security, policies, column grants, declared rollups or less than the default `SELECT` privileges is kept with a warning. A new table with the Iceberg UUID of such a restricted table, which is what a rename gives, gets no default privileges.

**Test.** `IcebergEntriesTest.schemaRefreshLiftsNoRestriction`.

**Cost.** Such a table needs `DROP TABLE`, and until then its own refresh fails.
