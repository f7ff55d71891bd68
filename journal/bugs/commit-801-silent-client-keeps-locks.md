# commit-801: a client that falls silent within a request keeps its locks (open)

**Found by** a model tester of transactions, by reading the code, in `41c27de6`.

**Symptom.** A transaction runs an `UPDATE`. Its client then stops sending, either after Execute and Flush and before Sync, or during `COPY FROM STDIN`.
With `idle_lock_timeout = '2s'`, another `UPDATE` of the row still had no lock after 15 s. `idle_in_transaction_session_timeout` ends the first case, but is off by default.

**Cause.** `Cancellation.getIdleNanos` is 0 from the start of a statement until Sync or the end of the query message, so `IdleLockTimer` never expires.

**Untried fix.** Count as idle the time in which the session waits for its client: for the next message, for the data of `COPY`, or to send rows.

**Test.** `KnownTransactionBugsTest`, which is expected to fail.
