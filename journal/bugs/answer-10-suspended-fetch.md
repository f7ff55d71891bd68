# answer-10: a `FETCH` that was read in parts lost rows to a later one

**Found by** a model tester of clients. With pgjdbc's fetch size, `FETCH 100000` returned 4,096 rows after a `MOVE ALL`.

**Cause.** The result of `FETCH` was a lazy view of the cursor, so both shared one position, and `CLOSE` freed its rows.

**Fix.** `RowSource.takeRows` moves the cursor at once. The result still uses the cursor's reader, so an ordinary `FETCH` reads each
batch once. If the cursor is used while that result is open, the cursor gets a new reader. The spool is freed after both.

**Test.** `SnapshotTest.aSuspendedFetchKeepsItsRows`, which failed before the fix.

**Cost.** In that case the cursor reads its spool again up to its position.
