# answer-828: several statements in one query message differ from a transaction block

**Found by** a model tester of clients and connectors, at commit 41c27de6.

**Symptom.** In a query message of several statements without `BEGIN`, `DECLARE` and `LOCK` fail with 25P01. `SET default_transaction_read_only = on` applies to the rest
of that message, so a write in it fails with 25006. PostgreSQL runs all three.

**Cause.** `DeclareCursorCommand.java:29` and `LockCommand.java:16` require `isBlock`, and only `Transaction.beginBlock` (`Transaction.java:90`) fixes the transaction's
modes.

**Fix.** Both statements are allowed in a message of several. A transaction keeps its modes when the session's defaults change.

**Cost.** As in PostgreSQL, `SET default_transaction_isolation` no longer applies to a `BEGIN` in the same query message.

**Test.** `KnownClientBugsTest#queryMessageMayDeclareCursor` and `#queryMessageKeepsItsAccessMode`, which failed before the fix.
