# commit-802: an `INSERT` after a buffered upsert fails beside `ADD COLUMN`

**Found by** a model tester of live tables, by reading the code. A model tester of transactions reproduced it on `41c27de6`.

**Symptom.** A block has an upsert from `VALUES`, and then a plain `INSERT ... VALUES` into the same table. If another session adds a column while that `INSERT` waits
for the key lock, it fails with XX000, for an `ArrayIndexOutOfBoundsException`.

**Cause.** `StatementContext.bufferRows` first writes the buffered upsert, which moves the statement's scope to a later snapshot. `KeyChecker.checkBufferedRows` takes
the columns from that scope, although the rows have those of the earlier one.

**Fix.** `877508d9`, which changed `KeyChecker` and `StatementContext`. The test failed before that commit, and passes with it.

**Test.** `KnownTransactionBugsTest`.
