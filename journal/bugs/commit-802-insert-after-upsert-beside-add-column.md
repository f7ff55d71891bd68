# commit-802: an `INSERT` after a buffered upsert fails beside `ADD COLUMN` (open)

**Found by** a model tester of live tables, by reading the code. A model tester of transactions reproduced it on `41c27de6`.

**Symptom.** A block has an upsert from `VALUES`, and then a plain `INSERT ... VALUES` into the same table. If another session adds a column while that `INSERT` waits
for the key lock, it fails with XX000, for an `ArrayIndexOutOfBoundsException`.

**Cause.** `StatementContext.bufferRows` first writes the buffered upsert, which moves the statement's scope to a later snapshot. `KeyChecker.checkBufferedRows` takes
the columns from that scope, although the rows have those of the earlier one.

**Untried fix.** Analyze the statement again after the flush, or check the rows with the columns of their buffer.

**Test.** `KnownTransactionBugsTest`, which is expected to fail.
