# catalog-40: a lock wait that an outage ended took 2 s more

**Found by** the history checker, with seed 9021.

**Symptom.** An `UPDATE` waited 1.4 s for a lock, and all catalog replicas were killed. It failed with 57P03 after 15.5 s.

**Cause.** Derived from the code and the recorded times. Its last request waited 12 s, and the statement then tried for 2 s to withdraw from the queue through the same catalog.

**Fix.** After 57P03 it sends no withdrawal. As after a failed one, the request ends with its transaction or with that transaction's next request.

**Test.** `SessionVisibilityTest.lockWaitThatAnOutageEndsSendsNoFurtherRequest`, which failed before the fix.

**Original case.** Seed 9021 ran once more, at `2369c087`, with no violation in 52 faults. A seed does not fix the timing, so that run need not have met the case; the published figure does not count it.

**Cost.** If the catalog returns within those 2 s and the transaction goes on from a savepoint, its request stays queued until then.
