# operations-40: a worker on a read-only file system stayed healthy

**Found by** a model tester of the fix of [operations-15](operations-15-health-of-catalog-replica.md).

**Symptom.** Every write through the worker failed, while `/health` answered 200 and its files were not moved.

**Cause.** Only a failed read started the probe of the disk.

**Fix.** It also starts if the directory of the data files is not writable, or if the worker cannot store its metadata.

**Test.** `DiskMonitorTest`. Both its cases fail if only a suspect replica starts the probe.

**Original script.** `read_only_disk_stays_healthy.py` passes.

**Cost.** One `access` call a second.
