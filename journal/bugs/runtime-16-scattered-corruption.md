# runtime-16: XX001 although intact replicas existed

**Found by** a model tester of writes, and by the history checker.

**Symptom.** With corrupt replicas of different files on several workers, a scan failed with XX001. So did a scan whose intact replicas were only unreachable.

**Cause.** An attempt ends at its first bad replica, and there were three attempts. A retry without a usable replica kept the first error's SQLSTATE.

**Fix.** Up to 100 attempts that meet a missing or corrupt replica do not count toward `max_query_attempts`, unless it is 1. A retry without a usable replica fails with
XX001 only if every holder has failed to read the file, and otherwise with 57P03.

**Tests.** `AttemptScheduleTest.damagedReplicasOnManyWorkersDoNotUseUpTheAttempts` and `aFileIsReportedAsCorruptOnlyIfNoneOfItsHoldersIsDown`. Both failed without
the fix. A first test on three real workers passed without it too, and was dropped.

**Original script.** `scattered_corruption_fails_query.py` passes.

**Cost.** Such a query runs once per bad replica that it meets, until restoration overtakes it.
