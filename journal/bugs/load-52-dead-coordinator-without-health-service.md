# load-52: without the health service, the sources of a dead coordinator's MOVE do not return

**Found by** a model tester of the promises, as a gap in the fix of [load-15](load-15-dead-coordinator-blocks-move.md).

**Symptom.** The sources stay staged, and imports of their path fail with 55006, until the health service runs again. Nothing is lost.

**Cause.** A worker aborts the write only if its view marks the coordinator as dead or restarted, and only the health service declares a death.

**Fix.** The holder also aborts the write if, for 10 s, it reaches the catalog but neither the coordinator nor the health service. The catalog orders the abort and any commit, and the sources follow its durable outcome as before.

**Test.** `ImportMembershipTest.sourcesOfADeadCoordinatorReturnWithoutTheHealthService`, an expected failure before the fix. It now waits for the default timeout instead of 15 s.

**Cost.** While the holder lacks the health service, a fault of 10 s on its link to the coordinator aborts an open `MOVE`.
