# runtime-32: a long wait in the queue of bulk commits made FOR SYSTEM_TIME fail

**Found by** a model tester who read the code after [commit-55](commit-55-slow-removal-breaks-system-time.md). It was shown in the simulation, not on a cluster.

**Symptom.** After a bulk commit had waited in the catalog's queue for over a minute, the times within that wait gave 55000, although all nodes had one clock.

**Cause.** The commit got its time before the wait, so it looked like one from a clock that is behind.

**Fix.** A commit that is admitted after more than 10 s in the queue advances its time by that wait, unless a copy of it may already be in the log.
It is encoded again off the control loop, and keeps its admission meanwhile.

**Test.** `BulkCommitSimulationTest.commitHasTheTimeAtWhichItLeftTheQueue` failed with that error before the fix.

**Cost.** One more encoding and round trip for such a commit. No format or protocol changed.
