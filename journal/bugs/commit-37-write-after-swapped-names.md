# commit-37: a transaction wrote back what it had read under names that were swapped meanwhile

**Found by** a model tester, as a lead without a script. One transaction copied a table, another swapped the names of two columns, and the first
truncated the table and inserted the copy. The values ended in each other's columns. Likewise, a `DELETE` after a copy and a swap of two tables erased rows that had
not been copied.

**Cause.** A write verifies its names only from its own statement on. Only removals of partitions and migrations compared them with the transaction's
first read.

**Fix.** A change of rows fails with 40001 if a column has taken the name that another had at the first read. A new column that takes an old name
does not count, so a loader that reads first is not affected by a migration. `DELETE`, `UPDATE` and `MERGE` now make the check for a replaced table too.

**Tests.** Three tests of `DefinitionConflictTest`, one of them for the changes that must not conflict. The other two fail without the fix.

**Cost.** Those transactions fail. In PostgreSQL the rename would have waited.
