# operations-45: small inserts beside a large file created a replica set per round

**Found by** a model that read the fix of [operations-14](operations-14-small-operator-defects.md), which caused it. It was in no release.

**Symptom.** With one large file and an underfilled worker, each round of balancing split off the newest small files. Sets are never deleted.

**Cause.** A split was planned if any file was small enough, however little it moved.

**Fix.** The files that are small enough must make up a quarter of the bytes that the split should take.

**Test.** `RepairPlannerTest.smallFilesBesideALargeOneDoNotCreateASetPerRound` had 21 sets after 20 rounds without the fix. There is no script.

**Cost.** Planning a split passes over all manifests.
