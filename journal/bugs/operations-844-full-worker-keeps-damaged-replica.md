# operations-844: a replica that a full worker has lost is not replaced

**Found by** a model tester of the operator's tools, in `41c27de6`.

**Symptom.** One of four workers had less than `disk-reserve` free, and the scrub found one of its replicas corrupt. With `repair-delay = 5s`, the file still had two live replicas after 60 s.

**Cause.** `ReplicaCopier.copyFile` keeps the reserve even for a copy that replaces a file of the same size. `Maintenance` gives sets away for a lack of space only while a disk is offline.

**Fix.** A restoration may use the reserve, down to 64 MiB, unless a disk is offline. With less than that, the replica waits for space, and `system.maintenance` has the error. Moving the sets away was rejected: that marks the worker's disks as failed, so no query would read its intact replicas, on every worker of a cluster that is full.

**Test.** `KnownOperatorBugsTest.aReplicaThatAFullWorkerHasLostIsReplaced`, which failed before the fix.
