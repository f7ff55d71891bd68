# operations-8: a duplicate worker name was accepted

**Found by** a model tester of the operator's tools.

**Symptom.** A second process with a running worker's name took that name back and forth, and received replicas. After it was stopped,
`system.files` counted those as live.

**Cause.** A worker that saw a later incarnation of its name always rejoined, and never searched its disk again.

**Fix.** Before it reports to the catalog, a worker pings the address that the health service has for its name, and exits if that incarnation
answers. If the earlier process was paused or cut off at that time, it makes the same check when it sees the later incarnation, and halts.
Every new incarnation of a process searches its disk for missing replicas.

**Tests.** `OperatorMistakeTest.aSecondWorkerWithARunningWorkersNameDoesNotStart` and `aWorkerWhoseNameWasTakenDuringAPauseHalts`.

**Original script.** `duplicate_worker_name_hides_missing_replicas.py` passes. Both tests failed without the fix.

**Cost.** A start waits up to 3 s for a silent health service, and 2 s for a silent former address. [operations-30](operations-30-duplicate-without-health-service.md)
covers a start while the health service is down.
