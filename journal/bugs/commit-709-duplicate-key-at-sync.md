# commit-709: a duplicate key got `INSERT 0 1`, and its error at Sync

**Found by** a model tester of clients.

**Symptom.** psycopg's `executemany` in autocommit mode raised an error without a SQLSTATE, and its connection stayed unusable. pg-cursor hung. Nothing was stored.

**Cause.** Outside a block, the keys of buffered rows were checked only when the rows were written, after the last command tag. PostgreSQL sends an error there only for deferred checks, and these drivers do not expect one.

**Fix.** The tag of an Execute is held until the next message. At Flush the buffered keys are checked first, and at Sync the transaction commits first. An error then replaces the tag.

| Option | Why not |
|---|---|
| Check at each statement, as in a block | One query per row of a batch, and a second check for every shared commit |
| Write the rows at Flush | One file per Flush |

In a pipeline the error can therefore belong to an earlier statement than the one whose tag it replaces. All of them are rolled back.

**Test.** `ProtocolTest.duplicateKeyReplacesTheLastTagBeforeFlushOrSync`, which failed before the fix.

**Cost.** One query per Flush that follows inserts into a table with a key.
