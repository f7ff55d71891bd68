# commit-1480: a later request overtook a waiter whose reservation had expired

**Found by** a model that restored the test of the order of waiters with the default `lock_reservation_timeout`.

**Symptom.** Two `UPDATE`s waited for one file. After the holder's `ROLLBACK` the later one ran first, if the earlier one needed other files too and had waited for a second. The manual lets later requests take only those other files. No row was wrong.

**Cause.** The waiter narrows its request by a second `QueueLock`, which the catalog appended to the queue.

**Fix.** From feature level 7 a write's new request takes the position of its earlier one. Below that level the log replays as before.

**Test.** `ConcurrentModificationTest.aWaiterKeepsItsPositionAfterTheDefaultReservationHasExpired`, which failed before the fix.

**Cost.** None. A waiter that reserves all of its files again also keeps its position, so requests that came after it wait for it once more.
