# commit-1702: an outage of the witnesses used up the grace period of a commit

**Found by** a model tester with the independent checker. Release 0.5 has it too.

**Symptom.** A `TRUNCATE` ended with 40003 while most witnesses were paused for longer than `deletion-grace-period`. Queries saw the rows until the witnesses returned. Three seconds later `AS OF` failed with 72000.

**Cause.** `ExpiryTracker` started the period when the leader had the commit. The version that the witnesses have only deferred the purge.

**Fix.** It starts the period of a version once the witnesses have it.

**Test.** `ExpiryTrackerTest.gracePeriodStartsWhenItsCommitIsVisible`, which failed before the fix.

**Cost.** The files that such a commit removes stay longer, by the length of the outage.
