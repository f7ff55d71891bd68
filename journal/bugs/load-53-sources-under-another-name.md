# load-53: a new cluster does not return the sources that a worker of another name took (open)

**Found by** a model tester of the fixes to [load-48](load-48-removal-strands-moved-sources.md) and [load-50](load-50-new-cluster-deletes-moved-sources.md).

**Symptom.** A cluster was killed during a `MOVE`. A new one with the same import directory had no worker of the name that had taken the sources. They stayed in `.moving-WORKER`, and
`IMPORT NEW FILES` added 0 of 40 files without a warning. None was deleted.

**Cause.** A worker reads only the staging directories of its own name, and those of its own cluster's removed workers.

**Considered, and not built.** Such a directory looks the same if its cluster still runs and is about to commit. Returning its sources would then duplicate rows, and a refusal would block
imports beside that cluster's.

**Partial fix.** The omission is no longer silent. Each listing looks at the staging directories of all other names, and the import warns of each that has sources under its path and that its cluster does not finish.
That costs one listing of the import directory, and one of each `.moving-WORKER`, per worker and import.

**Test.** `ImportMembershipTest.newClusterReturnsTheSourcesThatAWorkerOfAnotherNameHasTaken` requires the warning, and is then expected to fail at the rows.
