# commit-18: nothing limited how long an idle transaction held its locks

**Found by** a model reviewer of the documented limits. `idle_in_transaction_session_timeout` accepted only 0, so a forgotten session
blocked the files that it had changed for up to `write-timeout`.

**Fix.** The setting works as in PostgreSQL: the session ends with 25P03. An operator can give it to a role with `ALTER ROLE ... SET`.
Its default stays 0, as in PostgreSQL, because drivers that open a transaction for every query would otherwise lose idle connections.

**Test.** `ConcurrentModificationTest.anIdleTransactionEndsAfterItsTimeout`. Before the fix the `SET` was refused.

**Cost.** A timeout below one second takes a second, for which a connection keeps its thread.
