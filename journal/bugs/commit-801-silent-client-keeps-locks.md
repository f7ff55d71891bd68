# commit-801: a client that fell silent inside a request kept its locks

**Found by** a model tester of histories.

**Symptom.** A transaction's client stopped before its Sync, or during `COPY`. Row changes of others waited beyond `idle_lock_timeout`, without end.

**Cause.** A session counted as idle only between requests.

**Fix.** The connection reports for how long it has been waiting for the client's next message, or for the client to read. That is the idle time.

**Test.** `OpenTransactionTest.clientThatFallsSilentWithinARequestLosesItsLocks`, whose three cases failed before the fix.

**Cost.** One reading of the clock per message and per write to the socket.
