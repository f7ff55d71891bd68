# answer-1106: `MOVE 0` always reported no row

**Found by** a model tester of clients.

**Symptom.** PostgreSQL reports `MOVE 1` while the cursor is at a row.

**Cause.** The count was that of the skipped rows.

**Fix.** `RowSource` records whether a read has passed the last row.

**Test.** `TransactionTest.cursorsReadOneSnapshotAndEndWithTheirTransaction`, which failed before.
