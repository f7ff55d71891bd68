# commit-1722: a duplicate key was acknowledged in a block, and failed only later

**Found by** a model tester of the clients. Release 0.5 has it too.

**Symptom.** After the message `INSERT INTO t VALUES (1); BEGIN`, a second `INSERT` of that key succeeded. 23505 came at `COMMIT`, or at the next read of the table. No duplicate was committed.

**Cause.** The keys of `INSERT ... VALUES` outside a block are checked at a Flush or at the commit. `BEGIN` turned the transaction into a block without that check, so later statements did not know those keys.

**Fix.** `BEGIN` checks them first. A duplicate among them ends the implicit transaction and opens no block, as in PostgreSQL, where the `INSERT` fails.

**Test.** `ProtocolTest.beginChecksTheKeysOfEarlierInserts`, which failed before the fix.

**Cost.** Such a `BEGIN` looks up those keys, as the `INSERT` would have in a block.
