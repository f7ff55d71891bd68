# commit-55: a slow node removal made FOR SYSTEM_TIME fail

**Found by** a model tester with a history checker. After a `node remove` of over a minute, every time within it gave 55000, although all nodes had one clock.

**Cause.** The commit got its time before its replicas were verified, so it looked like one from a clock that is behind.

**Fix.** `GuardedMetadataService` sets the time again after its checks.

**Test.** `CommitGuardTest.commitHasTheTimeAtWhichItsChecksHaveEnded` failed before the fix. The tester's script passes, with a removal of 98 s.

**Cost.** None. The queue of bulk commits had the same defect ([runtime-32](runtime-32-bulk-queue-breaks-system-time.md)).
