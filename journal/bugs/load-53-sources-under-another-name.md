# load-53: a new cluster does not return the sources that a worker of another name took

**Found by** a model tester of the fixes to [load-48](load-48-removal-strands-moved-sources.md) and [load-50](load-50-new-cluster-deletes-moved-sources.md).

**Symptom.** A cluster was killed during a `MOVE`. A new one with the same import directory had no worker of the name that had taken the sources. They stayed in `.moving-WORKER`, and
`IMPORT NEW FILES` added 0 of 40 files without a warning. None was deleted.

**Cause.** A worker reads only the staging directories of its own name, and those of its own cluster's removed workers.

**Why no node can decide.** In one run the other cluster is killed before its commit. In another it is paused there, and commits a minute later. The
directory is the same. Returning its sources is right in the first run, and gives both clusters the rows in the second.

**Fix.** A warning came first, but a scheduled import that succeeds without 40 files goes unnoticed. The import now waits 5 s, which covers a short `MOVE` of a
running cluster, and then fails with 55006. With `RETURN_STAGED_SOURCES` the workers treat the directory like one under their own name; `SKIP_HIDDEN_FILES` leaves it out.
A directory whose `paths` file is unreadable gives only the warning, since it would block every path. The check costs one listing of the import directory, and one of each `.moving-WORKER`, per worker and import.

**Test.** `ImportMembershipTest.newClusterReturnsTheSourcesThatAWorkerOfAnotherNameHasTaken`.
