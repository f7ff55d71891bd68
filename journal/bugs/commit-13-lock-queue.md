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

Sessions that increment one row for 12 s, in two alternating runs of each build at load averages of 42 to 75:

| Sessions | Updates, 6b86ebf8 | With the queue | Longest update, 6b86ebf8 | With the queue | Metadata versions per update |
|---|---|---|---|---|---|
| 1 | 182, 123 | 130, 147 | 0.2 s | 0.2 s | 4.0 and 4.0 |
| 2 | 262, 224 | 191, 153 | 0.2 s | 0.4 s | 4.0 and 6.1 |
| 6 | 268, 271 | 195, 154 | 1.1 s | 0.6 s | 5.0 and 11.9 |
| 12 | 255, 288 | 267, 194 | 2.5 s | 0.9 s | 5.0 and 11.9 |

No session starves: with 6 and 12 sessions their counts differ by at most 1, where 6b86ebf8 gave 12 to 28. A statement starts again at most three times, as
before. The rate is lower because each of those waits commits its entry in the queue and its withdrawal.
