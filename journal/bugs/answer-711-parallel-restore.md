# answer-711: pg_restore --jobs leaves a table empty

**Found by** a model tester of clients.

**Symptom.** `ADD PRIMARY KEY` ran beside the `COPY` of its table, which failed with 40001. So did grants on different columns of one table.

**Cause.** `pg_depend` did not say that keys, indexes and policies belong to their table. One extension holds all column grants of a table, and its conflict was not retried.

**Fix.** `pg_depend` has those rows. The conflict of column grants is one of definitions, so a single statement runs again. Since only one of the contenders commits per round, a short statement
is retried for 5 s instead of 8 times.

**Test.** `ViewDumpTest.parallelRestoreKeepsRowsKeysAndGrants`.
