# operations-1843: a worker that was cut off from the catalog stopped balancing or automatic rollups

**Found by** a model tester, as a lead from reading the fix of [operations-1202](operations-1202-cut-off-worker-stops-repair.md). Only its tests reproduced it.

**Symptom.** While the first worker by name cannot commit, no set moves to a new worker. While the last one cannot, no automatic rollup is created or dropped.

**Cause.** Both owners were chosen among all available workers.

**Fix.** Balancing uses the rule of repair, and the advisor is chosen from the view of background work.

**Test.** `RepairPlannerTest.workerThatIsCutOffFromTheCatalogBalancesOnlyIfAllAre` and `AdvisorServiceTest` failed before the fix.

**Cost.** A new advisor counts proposals from zero. When the first worker returns, two workers can have balancing moves at once, as after its restart.
