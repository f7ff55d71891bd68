# catalog-21: a catalog disk from before the first start serves again (partly fixed)

**Found by** a model tester of the operator's tools.

**Symptom.** One machine, with the only catalog replica and a worker, was imaged after `backup restore --new-cluster`. The cluster ran and acknowledged a write. After a power
loss that machine returned first, with the image. It served the backup's state, took writes, and the two intact workers halted.

**Cause.** A state without witnesses satisfies the recovery rule without any worker.

**What is fixed.** A worker now reports the workers that it knows while it has no witnesses. The leader serves such a state only when the health service has listed a reporting worker, and every
listed worker has reported (`FirstStart`). That covers the cases in which the health service has kept running, or a running worker has kept its `membership` file.

**What is not.** The fix was meant for the reported case too, on the wrong assumption that the health service stores its list. `seed_only_disk_hides_acknowledged_writes.py` still exits with 1.
In run A a new cluster starts for the first time, with one worker. In run B the image of that moment starts again, while all other workers are down. Every running node has the same disk and
gets the same messages, and A must serve. Only input from outside can separate them:

| Option | Why it was not built |
|---|---|
| Name the workers, or confirm the first start, in the restore | It changes the documented steps, in which a new cluster has any workers |
| Bind the seed to its inode and birth time | It would pass the script, which copies files, but not an image of the disk |

**Test.** The scenario `ONLY_CATALOG_DISK_PRECEDES_THE_FIRST_START`, with a late health service that has kept its list. It gave a stale read while workers did not report whether they were listed.
`KnownRecoveryBugsTest` has the open case.

**Cost.** A new cluster does not start without the health service. If that lists workers that do not run, the catalog names them, and needs `nyala recover --without`. New optional fields in the report.
