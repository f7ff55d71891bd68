# commit-1240: after Terminate each commit took 0.5 s

**Found by** a model tester of the fixes of writes. The fix of [commit-1122](commit-1122-abandoned-write-follows-empty-undo.md) caused it, and it was never released.

**Symptom.** A client sent 20 `CREATE TABLE` and Terminate at once, and read all results. They took 11.7 s instead of 0.5 s. Of 60 `COMMENT`, the sixth failed with 08006 although no other session was active.

**Cause.** The check for a pending close probed for 0.5 s before every commit. The tester read the 08006 from the code: the time at which the client was connected never advances after Terminate, and the margin of 1% for clock drift moves it before a write that preceded the login.

**Fix.** A client that has passed the check has closed only its output, and is not checked again. Its time of connection still does not advance, since a relay may have answered for it.

**What stays.** Such a client can get 08006 if its statements run 100 times as long as the interval between a conflicting write and its request.

**Test.** `PendingCloseTest.clientThatHasClosedOnlyItsOutputIsProbedOnceAndAccepted`, which failed before the fix. The tester's script commits all 60 in 4.8 s.

**Cost.** None.
