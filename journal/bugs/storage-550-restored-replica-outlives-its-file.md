# storage-550: a replica that was restored during the deletion of its file stayed for 15 minutes

`SeveralDisksTest` failed once on a loaded machine: with one disk blocked, a worker's replica count did not match `system.files` within 60 s. No logs were kept.

Six instrumented runs converged within 5 s. Two of them showed that early compaction retires some 270 files while the blocked disk's replicas are being restored. A deletion record skips a file that has no
replica yet, so a copy that was downloaded before the record and installed after it stayed until the next reclamation. That costs disk space, and no data.

`aReplicaWhoseFileIsDeletedDuringItsRestorationIsReclaimed` holds the copies at their fsync, and failed before the fix. A worker now reclaims unreferenced files whenever its repairs have ended.
That this caused the first failure is an inference.

An attempt to confirm it disabled the fix. The new test then failed again, but the original one passed all eight runs, with `compaction-delay = 1s` and, in five of them, `repair-rate = 32k`.
It also passed seven such runs with the fix. So the first failure has not been reproduced.

Another delay was left as it is: a target whose copy has failed is excluded from repairs for 30 s, even if it is the only one.
