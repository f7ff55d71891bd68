# commit-802: an `INSERT` after a buffered upsert failed with XX000 beside `ADD COLUMN`

**Found by** a model tester of live tables, who read the code. A model tester of histories reproduced it.

**Symptom.** In a block, an `INSERT ... VALUES` wrote the buffer of an earlier upsert, which waited for a lock. Another session added a column meanwhile, and the insert failed with an internal error.

**Cause.** Writing the buffer advanced the statement's snapshot. The early check of its keys then read the rows with the new columns.

**Fix.** That check is left out if the table's columns have changed since the rows were analyzed. The keys are still checked when the rows are written.

**Test.** `OpenTransactionTest.insertAfterABufferedUpsertSucceedsBesideANewColumn`, which fails without the fix.

**Cost.** In that race a duplicate key is reported by a later statement or the commit.
