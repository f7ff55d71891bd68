# operations-26: a second restore of one backup reused file ids

**Found by** a model tester of recovery, also on 6b86ebf.

**Symptom.** An `INSERT` after the second restore overwrote 24 of 60 replicas that a worker with the first restore's history needed.

**Cause.** A forced epoch started at the state's next write id plus 2^24, so two recoveries from one state counted from the same id.
A new replica is renamed over an existing file. The fork hold also covered only the ids below that one.

**Fix.** Each worker reports the highest write id among its data files, from its first report on. `EpochPlanner` starts the epoch at
least 2^23 above the highest id of those reports and of the workers' states. It repeats `StartEpoch` in one version until it is
there, so the log needs no new operation, and a backup of any feature level can use it. The skipped ids count as unknown, so their
files are kept. The rule holds for every recovery: `recover --without`, choosing a worker's history, and a new cluster on used disks.

Rejected: an id from the clock, since 35 bits leave about 20 writes a second over 50 years; and a random offset, which needs a new
operation, and so a feature level that an old backup lacks.

**Other ids.** Commit and epoch ids are random. Object and replica set ids name nothing outside the metadata, and a worker restarts
before it changes histories, which empties its caches. A backup names a file by id and checksum. The staging directory of a `MOVE` is
named by write id, and so is covered. Metadata version numbers do repeat after a restore.

**Limit.** If no running worker has a file or the metadata of the other history, ids can still repeat. No file is overwritten then:
the workers that have them halt at their return, and a copy compares checksums.

**Tests.** `SameClusterRestoreTest.twoRestoresOfOneBackupShareNoFileId`, which was marked as expected to fail, and `EpochPlannerTest`.

**Original scripts.** `second_restore_overwrites_forked_files.py` passes, with 0 of 60 replicas overwritten, and so does `two_restores.py`.

**Cost.** One field in a worker's report. A worker lists its data files before it starts its metadata service, not after. The nth restore of
one backup uses n of the 2,048 ranges of 2^24 write ids.
