# load-48: the removal of a worker stranded the sources of a MOVE in a shared directory

**Found by** a model tester of the promises.

**Symptom.** A worker was removed during the transaction of a `MOVE`, which then rolled back. The sources stayed in its `.moving-WORKER`, and the next `IMPORT NEW FILES` succeeded with 0 of 300 rows.

**Cause.** Each worker finished only the staging directories of its own name.

**Fix.** A worker also finishes those of removed workers that it can see, if they record its cluster's id. Several may do so at once: a source is returned by a rename, and the directory is deleted only
if it is empty. A directory of an earlier release is left alone, since its commit may no longer be recognizable (load-6). See [load-49](load-49-removed-worker-keeps-sources.md) for a directory that is not shared.

**Test.** `ImportMembershipTest.otherWorkersReturnTheSourcesThatARemovedWorkerHasTaken`, which failed before the fix. The tester's script passes.

**Cost.** One file lookup per removed worker in each poll and each listing.
