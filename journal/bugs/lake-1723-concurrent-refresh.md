# lake-1723: the conflict of two refreshes was not documented

**Found by** a model tester of clients and connectors. Release 0.5 has it.

**Symptom.** Of two concurrent `REFRESH TABLE` statements with a new file, one failed with 40001 in 20 of 20 rounds. So did some beside `refresh_interval`. No row was wrong.

**Cause.** Both would add the file, so the later commit conflicts. The server repeats a statement only after a conflict of definitions.

**Fix.** The docs state the conflict, which is the same as for a materialized view, and say to repeat the statement. A repetition by the server was not tried.

**Cost.** None.

**Test.** `ParquetTreeTest.concurrentRefreshesAddAFileOnce` already required the error.
