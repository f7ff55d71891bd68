# runtime-1540: a burst of queries on `system.files` filled the heap

**Found by** a model tester of limits.

**Symptom.** 300 sessions that each sorted the files of a table with 30,000 partitions ended a worker with a heap of 600 MB, and 500 on 100,000 partitions one with 2 GB.

**Cause.** The iterator of a stream with `flatMap` buffers all rows of one parent, so the first batch computed every file of the table. Queries of system tables were also exempt from the bound of running queries.

**Fix.** `SystemTable.flatMapLazily` produces the files and partitions row by row. A query of a system table with an estimate of 5,000 rows or more, which includes those two, counts toward that bound. It still needs no slot of a resource group.

**Cost.** Such a query can wait while its coordinator is at the bound, as can one of a large table of `pg_catalog` in a cluster with many relations. `system.queries` and `pg_stat_activity` do not.

**Test.** `SessionHeapTest.queriesOfTheFileListCountTowardTheBoundOfRunningQueries`, which never ran without the fix. No test covers the buffering. The finder's script passed once: 300 answers in 32 s.
