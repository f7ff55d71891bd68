# commit-1624: a waiter that starts again queues last (not fixed)

**Found by** a model tester of the fix of commit-1480. Release 0.5 has it too.

**Symptom.** A waiter's reservation expired, and a later statement updated one of its other files. A waiter that came after it then ran first on the held file, in 7 of 7 trials. No row was wrong.

**Cause.** A statement whose file has left the table withdraws its request, and its next execution makes a new one.

**Fix.** None was attempted. The position would have to outlast the withdrawal, while the statement plans on a new snapshot. A request that stays queued during the new execution would block others for that long.

**Test.** `ConcurrentModificationTest.aWaiterKeepsItsPositionAfterAnotherOfItsFilesHasChanged` is expected to fail, and did. It may pass on an overloaded machine, where the second waiter can queue after the restart.
