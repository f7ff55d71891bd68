# security-1068: the audit record of `node remove` named no worker

**Found by** a model tester of the operator's tools.

**Symptom.** The record had the text `CALL system.set_worker_lifecycle($1, $2)` and no object.

**Cause.** A worker has no object id, and the text lacks its parameters.

**Fix.** `object_names` has the worker, and `detail` the lifecycle, as in `CALL (removed)`.

**Cost.** None.

**Test.** `AuditLogTest.recordOfALifecycleNamesItAndItsWorker`, which failed before the fix.
