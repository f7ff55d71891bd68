# operations-844: a replica that a full worker has lost is not replaced (open)

**Found by** a model tester of the operator's tools, in `41c27de6`.

**Symptom.** One of four workers had less than `disk-reserve` free, and the scrub found one of its replicas corrupt. With `repair-delay = 5s`, the file still had two live replicas after 60 s.

**Cause.** `ReplicaCopier.copyFile` keeps the reserve even for a copy that replaces a file of the same size. `Maintenance` gives sets away for a lack of space only while a disk is offline.

**Untried fix.** Let a replacement use the reserve, and move a set whose restoration has lacked space for `repair-delay`.

**Test.** `KnownOperatorBugsTest.aReplicaThatAFullWorkerHasLostIsReplaced`, which is expected to fail.
