# answer-1701: an expired snapshot failed with 57P03 while a former holder was down

**Found by** a model tester of the promises. 0.5 has the defect too.

**Symptom.** A `REPEATABLE READ` transaction read a file that had been deleted after `deletion-grace-period`. With one of its holders down or removed, the error was 57P03, "it is missing; cannot retry: no usable replica", instead of 72000.

**Cause.** `PlanRunner` checked for an expired version only after XX001. A missing file counts as an outage while another holder might still have it.

**Fix.** The error of a failed retry keeps the failure of the attempt as its cause, and the version is checked if that is a missing or corrupt file.
Checking after every outage was rejected: a query that outlasts a short retention during a fault would then get 72000 although all its files exist.

**Cost.** None. With all holders down the error is still 57P03, and 72000 once one is back.

**Test.** `RetentionTest.anExpiredSnapshotSaysSoWhileAFormerHolderIsDown`, which failed before.
