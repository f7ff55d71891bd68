# catalog-40: a lock wait that an outage ended took 2 s more

**Found by** the history checker, with seed 9021.

**Symptom.** An `UPDATE` waited 1.4 s for a lock, and all catalog replicas were killed. It failed with 57P03 after 15.5 s.

**Cause.** Derived from the code and the recorded times. Its last request waited 12 s, and the statement then tried for 2 s to withdraw from the queue through the same catalog.

**Fix.** After 57P03 it sends no withdrawal. As after a failed one, the request ends with its transaction or with that transaction's next request.

**Test.** `SessionVisibilityTest.lockWaitThatAnOutageEndsSendsNoFurtherRequest`, which failed before the fix.

**Cost.** If the catalog returns within those 2 s and the transaction goes on from a savepoint, its request stays queued until then.
