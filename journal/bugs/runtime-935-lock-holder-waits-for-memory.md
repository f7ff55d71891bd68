# runtime-935: the holder of a lock waited for the memory of its waiters

**Found by** a model tester of the fix of [runtime-710](runtime-710-queued-plans.md). No release has this bug.

**Symptom.** With 18 transactions waiting for its lock, the next query of the holder waited 5 minutes for memory.

**Cause.** Every transaction with a lock of its own went first, so the waiters could fill the whole quota.

**Fix.** A request goes first only while another transaction waits for its locks, which a waiting session checks each second. Such a request may also be the one that exceeds the quota.

**Left.** If the waiters are themselves awaited, fill the quota, and one of them exceeds it, the holder still fails after 5 minutes.

**Test.** `SessionHeapTest.holderOfALockGetsMemoryBesideTheStatementsThatWaitForIt`, which was not run without the fix. The original script exits with 0.
