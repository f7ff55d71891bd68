# load-52: without the health service, the sources of a dead coordinator's MOVE do not return (open)

**Found by** a model tester of the promises, as a gap in the fix of [load-15](bug-load-15-dead-coordinator-blocks-move.md).

**Symptom.** The sources stay staged, and imports of their path fail with 55006, until the health service runs again. Nothing is lost.

**Cause.** A worker aborts the write only if its view marks the coordinator as dead or restarted, and only the health service declares a death.

**Considered, and not built.** Aborting when the holder cannot reach the coordinator would end a healthy transaction after a fault of that one link. The catalog's abort of a silent
coordinator (commit-14) applies only to a write whose locks are awaited.

**Test.** `ImportMembershipTest.sourcesOfADeadCoordinatorReturnWithoutTheHealthService`, which is expected to fail.
