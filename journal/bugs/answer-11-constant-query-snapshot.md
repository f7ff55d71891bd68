# answer-11: `SELECT 1` took no snapshot under `REPEATABLE READ`

**Found by** a model tester of clients. A later `DELETE` removed rows that were committed after it.

**Cause.** A list of constants skips the fence, for the checks of connection pools, and so it also skipped the snapshot.

**Fix.** As the first query of a `REPEATABLE READ` block, it is fenced like any other.

**Test.** `SnapshotTest.aQueryOfConstantsTakesTheSnapshotOfRepeatableRead`, which failed before the fix.

**Cost.** One round trip to the witnesses for that statement.
