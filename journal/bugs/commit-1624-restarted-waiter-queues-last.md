# commit-1624: a waiter that started again queued last

**Found by** a model tester of the fix of commit-1480. Release 0.5 has it too.

**Symptom.** A waiter's reservation expired, and a later statement updated one of its other files. A waiter that came after it then ran first on the held file, in 7 of 7 trials. No row was wrong.

**Cause.** A statement whose file had left the table withdrew its request, and its next execution made a new one.

**Fix.** If the table still has all files of the narrowed request, `FileLocker` leaves that request in the queue, and the next one takes its position. The statement withdraws it at its end if it has needed no lock.
Its entry for the detection of deadlocks is removed at once, since the new execution may not need the file. No format changed. Below feature level 7 the request is withdrawn as before.
When the holder replaces the awaited file itself, all its waiters start again, and queue in the order in which they finish their searches.

**Tests.** `ConcurrentModificationTest.aWaiterKeepsItsPositionAfterAnotherOfItsFilesHasChanged` failed before the fix. `aRestartThatNeedsNoLockLeavesTheQueue` covers the withdrawal.

**Cost.** If the holder ends during the new execution, later requests for its files wait until that has found its rows.
If the catalog is down when such a statement ends without a lock, its request stays until the transaction ends, and delays other writers as a lock of that file would. A model tester showed that, and reported it as commit-1902.
