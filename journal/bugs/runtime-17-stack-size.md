# runtime-17: statements within the documented limits overflowed the stack

**Found by** a model tester of load.

**Symptom.** 150 `EXCEPT` (limit 5,000), 998 joins (limit 1,000) or 3,000 chained `WITH` queries failed with 54001.

**Cause.** Analysis, planning and the compilation of fragments recurse once per plan node. The planning threads had the default
stack of 1 MiB, and the query threads 8 MiB, which 4,000 set operations exceed.

**Fix.** Both have 64 MiB.

**Test.** `StatementLimitsTest.deepStatementRuns`. Four of its five statements failed on 6b86ebf8. They read a table of 10 rows.
Two more were tried on 2 million rows, with heaps of 512 MiB and a load average above 140. Neither overflowed a stack, and neither
succeeded: 998 left joins exceeded a timeout of 60 s, and 990 operators in a filter failed with 53200.

**Original script.** `stack_overflow_within_limits.py` exits with 0, with all five answers.

**Cost.** Address space. The pages that a deep statement has touched stay resident until its thread ends, which a query thread never
does. The web interface plans on a small stack, but runs only its own fixed statements.
