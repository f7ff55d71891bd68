# commit-15: 40P01 without a deadlock

**Found by** a model tester of histories. A's wait ended with 55P03, and A rolled back to a savepoint. B then asked for A's file, and failed at once.

**Cause.** A wait stayed in the graph until its transaction's next lock or its end.

**Fix.** A request that ends without the lock is withdrawn, with an `AwaitLock` for no holder, which earlier releases accept too.

**Test.** `ConcurrentModificationTest.aWaitThatHasEndedIsNeitherADeadlockNorInTheQueue` failed before the fix.
`false_deadlock_after_lock_timeout.py` passes.

**Cost.** One commit, of at most 2 s, before the error is reported. If it fails, the wait stays as before.
