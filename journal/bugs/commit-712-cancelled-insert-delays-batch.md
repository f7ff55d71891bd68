# commit-712: a cancelled insert made the other members of its shared commit time out

**Found by** a model tester of live tables.

**Symptom.** One member's partition was locked, and that member was cancelled. Another, with a free partition, reached its `statement_timeout` of 5 s.

**Cause.** The cancellation only kept the batch from being sent. The batch went on waiting for the lock.

**Fix.** It now cancels the batch's session, and releases the members at once, which commit by themselves. The members' probes also precede the point from which a batch cannot be cancelled, and end after 5 s, since a probe blocks while its client's socket is full.

**Test.** `AppendBatchTest.cancelledMemberReleasesTheOthersAndEndsTheWaitOfTheBatch`, which failed before the fix.

**Cost.** None. A member that is not cancelled still delays the others by up to 5 s while its partition is locked.
