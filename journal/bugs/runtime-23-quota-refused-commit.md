# runtime-23: the sessions' quota refused `COMMIT` and `ROLLBACK`

**Found by** a model tester of the fixes to the runtime. Ten pgjdbc sessions each inserted 3 MiB, and none could end its transaction.

**Cause.** The fix of runtime-3 charged the unnamed portal of a finished `INSERT`, with its parameters. pgjdbc prepares `COMMIT` under a
name before that portal is replaced, and a named statement was refused beyond the quota.

**Fix.** The unnamed portal is not charged, and `COMMIT` and `ROLLBACK` are prepared whatever the sessions retain.

**Test.** `StatementLimitsTest.transactionWithALongParameterCommits`.

**Cost.** One statement per session stays outside the quota until its next statement or the end of its transaction, as in 6b86ebf.
