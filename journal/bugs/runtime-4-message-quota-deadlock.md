# runtime-4: the quota for client messages deadlocked with a file lock

**Found by** a model tester of the query runtime. Statements that waited for a file lock held the whole quota. The owner of the lock
could not send its next large message, and its wait ended neither by `statement_timeout` nor by a cancel.

**Cause.** A message kept its share of the quota until its statement had ended, so also while it waited for a lock. The wait for the
quota came before the statement, so no timeout and no cancel applied to it.

**Fix.** A message gives its share back once it is parsed. The wait in `MessageMemory` ends by `statement_timeout`, a cancel or a
disconnect, and the message then fails with 57014.

**Test.** `MessageQuotaTest`.

**Cost.** The quota no longer covers the parsed form of a statement while it runs.
