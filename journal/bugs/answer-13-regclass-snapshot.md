# answer-13: `regclass` parameters and results bypassed the snapshot

**Found by** a model tester of the core. `has_load_label($1, ...)` answered for a table that had been swapped out.

**Cause.** The protocol layer converted between names and ids on the worker's latest metadata, without the fence.

**Fix.** It uses the transaction's snapshot under `REPEATABLE READ`, and otherwise the fenced one of the current request. Under
`READ COMMITTED` a name can therefore be resolved on a slightly earlier version than the statement reads, and printed from a later
one, as in PostgreSQL. Neither misses an acknowledged commit.

**Test.** `SnapshotTest.regclassParametersAndResultsUseTheSnapshot`, which failed before the fix. Only the tester's script has the
case of a worker that is cut off from the catalog.

**Cost.** A request that only continues a result with such a column polls the witnesses.
