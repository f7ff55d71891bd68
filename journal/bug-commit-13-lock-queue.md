# commit-13: a statement that needed several locks starved

**Found by** model testers of histories and of writes. An UPDATE of two partitions waited for 60 s while 120 short transactions on one
partition each overtook it.

**Cause.** A waiter polled for an instant without any conflicting lock. It had no position.

**Fix.** A waiter commits `QueueLock`, and the catalog grants no request that conflicts with an earlier one in the queue. A transaction
overtakes the waiters that depend on its locks, directly or not, so every cycle of waits still consists of held locks, and the detection
of deadlocks is unchanged. A statement that starts again loses its position, and the fourth start queues for the whole table.

**Test.** `ConcurrentModificationTest.aLaterRequestDoesNotOvertakeAWaiter` failed before the fix. `lock_waiter_starves.py` and
`table_lock_starves.py` pass.

**Cost.** A new kind of change and a root section, from feature level 3 on. A wait takes one more commit, or two if it ends without the
lock. A statement can now wait for a free file behind a waiter that needs it too.
A model tester counted 65 and 120 contended UPDATEs in 25 s, against 124 and 217 with the earlier release, on a loaded machine. The cause
was not profiled; each restart of a waiter has those two more commits.
