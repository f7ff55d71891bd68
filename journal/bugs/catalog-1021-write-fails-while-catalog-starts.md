# catalog-1021: a write gave up while the catalog was starting

**Found by** CI, in `CatalogFailureTest.catalogRecoversFromWorkersAndFromBackup`. CI kept no message, so that this was its failure is an inference.

**Symptom.** On one core that test failed in 7 of 8 runs: the `INSERT` right after the start of the replicas ended with 57P03. On two cores it passed in 5 of 5.

**Cause.** After 10 s without a leader, a write waits only 2 s, so that a long outage does not hold every client for 12 s. On a slow machine the start of the replicas alone takes 10 s, and their election 4 to 6 s more.

**Fix.** The 10 s begin anew when a replica answers on a new connection, or announces a later term as its leader.

**Test.** `CommitOutcomeSimulationTest.writeAfterALongOutageWaitsOnlyWhileReplicasReturn`, which never ran without the fix. The unchanged fault test then passed in 2 of 2 runs on one core.

**Cost.** For 10 s after a replica has returned without a majority, a write takes up to 12 s to fail.
