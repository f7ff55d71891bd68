# runtime-6: a write waited again for each file on a stalled worker

**Found by** model testers of disk faults and of scale.

**Symptom.** With one blocked disk, single-row inserts through other coordinators each took 120 s. With a frozen worker and no health service, an insert
waited 7 s for every 16 files.

**Cause.** A failed target was remembered for one file only, and a target that answered pings had two minutes for a copy.

**Fix.** `StalledTargets` marks a worker that completes no copy for 10 s, plus 1 s per 2 MiB of the request, or whose connection falls silent. The file takes
another target, and later files avoid that worker until its copy succeeds, it restarts, or 30 s after the failure. Progress on any copy counts, so a busy
worker is not replaced. A stalled worker is still awaited if the file would otherwise have too few replicas.

**Test.** `FileReplicatorTest.waitsForAStalledTargetOnlyOnce`. It failed when stalled targets were not remembered.

**Original script.** `hung_worker_disk_blocks_other_coordinators.py` and `write_waits_for_frozen_worker_per_file.py` pass.

**Cost.** In a cluster of three, files get two replicas while one worker is stalled, and repair adds the third. A late copy on a replaced target stays until reclamation.
