# commit-27: a rebuild of a schema undid a concurrent swap of its tables

**Found by** a model tester of the fix of [commit-1](bug-commit-1-verified-definitions.md). A transaction copied a table into a new schema,
dropped the old schema and renamed the new one. A swap of that table before its commit was lost, with the published table.

**Cause.** The commit verified the rows and columns of the table that it had read, but only the name of the schema.

**Fix.** A transaction that drops or migrates a table that it has read also verifies the name that the table had at that read.

**Test.** The kind `REBUILD_SCHEMA` of `TransactionPairTest`, which was not run without the fix; the tester's script failed without it.
It passes with the fix.

**Cost.** Such a transaction also fails with 40001 after a plain rename of that table.
