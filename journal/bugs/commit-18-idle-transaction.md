# commit-18: nothing limited how long an idle transaction held its locks

**Found by** a model reviewer of the documented limits. `idle_in_transaction_session_timeout` accepted only 0, so a forgotten session
blocked the files that it had changed for up to `write-timeout`.

**Fix.** The setting works as in PostgreSQL: the session ends with 25P03. An operator can give it to a role with `ALTER ROLE ... SET`.
Its default stays 0, as in PostgreSQL, because drivers that open a transaction for every query would otherwise lose idle connections.

With that default, an idle transaction still blocked other updates of its files, also of other rows, for as long as its connection lasted.
`IdleLockTimer` therefore aborts the locks of a transaction that has been idle for `idle_lock_timeout`, 10 minutes by default, but only while
another waits for them. It needs the lock queue of feature level 3. A client that stalls inside a `COPY` or a pipeline does not count as idle.

**Tests.** `ConcurrentModificationTest.anIdleTransactionEndsAfterItsTimeout`, whose `SET` was refused before the fix, and
`anIdleTransactionLosesItsLocksOnlyToAWaiter`, whose waiter times out without the timer.

**Cost.** Unlike in PostgreSQL, such a transaction fails with 40001. An `idle_in_transaction_session_timeout` below one second takes a second, for which a connection keeps its thread.
