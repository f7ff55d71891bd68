# catalog-21: a catalog disk from before the first start served again

**Found by** a model tester of the operator's tools.

**Symptom.** One machine, with the only catalog replica and a worker, was imaged after `backup restore --new-cluster`. The cluster ran and acknowledged a write. After a power
loss that machine returned first, with the image. It served the backup's state, took writes, and the two intact workers halted.

**Cause.** A state without witnesses satisfies the recovery rule without any worker.

**Fix.** The catalog and an empty worker cannot tell a second first start from the real one, but the health service's disk can. A worker now reports the workers that it
knows while it has no witnesses. The leader serves such a state only when the health service has listed a reporting worker, and every listed worker has reported (`FirstStart`).

**What cannot be fixed.** If the health service's disk is from the same image and no other worker runs, all nodes have the disks and messages of the real first start, which must serve.

**Test.** The scenario `ONLY_CATALOG_DISK_PRECEDES_THE_FIRST_START`, in which the health service is late too. It gave a stale read while workers did not report whether they were listed.

**Cost.** A new cluster does not start without the health service. If that lists workers of an earlier cluster, the catalog names them, and needs `nyala recover --without`. New optional fields in the report.
