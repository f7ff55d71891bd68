# load-50: a new cluster deleted the sources of another cluster's uncommitted MOVE

**Found by** a model tester of the promises. `6b86ebf` has the defect too.

**Symptom.** A cluster stopped during a `MOVE`. A new one, with the same worker names and import directory, committed an unrelated write, and then deleted the only copy of those sources.

**Cause.** A staging directory was known only by its write id, which both clusters had issued.

**Fix.** Its file `paths` records the cluster id. The sources of another cluster return to their paths at once. If this cluster has committed a write with that id, it may be that
`MOVE`, restored from a backup, or another write. The sources then go to `kept-WRITE`, so they are neither deleted nor imported twice.

**Test.** `ImportMembershipTest.newClusterReturnsTheSourcesOfAnotherClustersMove`. Before the fix the source did not return. The tester's script passes in both variants. `kept-WRITE` for another cluster was checked once on real processes, and has no test.

**Cost.** `paths` has version 3. Versions 1 and 2 are still read, and count as this cluster's.
