# commit-14: locks outlived their holder

**Found by** a model tester of histories. The locks of a killed worker stayed while the health service was down, and so did those of a
transaction that had rolled back on a worker without a link to the catalog.

**Cause.** Only a waiter ended another write's locks, and only if the health service had declared its worker dead.

**Fix.** The catalog knows the waiters from the [queue](commit-13-lock-queue.md). Its leader aborts a write that a request waits for if
it has not heard from the write's coordinator for 5 s.

**Test.** `ModificationFaultTest.aLockEndsWithItsCoordinatorWithoutTheHealthService` failed before the fix.
`dead_workers_lock_is_never_released.py` and `lock_outlives_rollback_of_cut_off_worker.py` pass.

**Cost.** A transaction fails with 40001 if its worker is silent for 5 s while another waits for its locks. The fix needs feature level 3.
