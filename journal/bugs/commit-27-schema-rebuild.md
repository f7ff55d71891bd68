# commit-27: a rebuild of a schema undid a concurrent swap of its tables

**Found by** a model tester of the fix of [commit-1](commit-1-verified-definitions.md). A transaction copied a table into a new schema,
dropped the old schema and renamed the new one. A swap of that table before its commit was lost, with the published table.

**Cause.** The commit verified the rows and columns of the table that it had read, but only the name of the schema.

**Fix.** A transaction that drops or migrates a table that it has read also verifies the name that the table had at that read.

**Test.** The kind `REBUILD_SCHEMA` of `TransactionPairTest`. With the fix taken out, it matches no serial order beside a swap, a rename
and a move of the table. The tester's script failed without the fix, and passes with it.

**Cost.** Such a transaction also fails with 40001 after a plain rename of that table.
