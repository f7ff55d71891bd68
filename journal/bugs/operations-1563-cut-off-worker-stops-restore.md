# operations-1563: a restore did not end while one worker was cut off from the catalog

**Found by** a model tester of the fix of [operations-1202](operations-1202-cut-off-worker-stops-repair.md).

**Symptom.** 9 of 141 files had only `(backup)` after 100 s, and queries of their table failed with 57P03.

**Cause.** A set without a live member is led by an available worker that its id selects, and that choice ignored whether the worker can commit.

**Fix.** The next worker that is not cut off leads it. Both choices of a leader share that rule. Balancing and automatic rollups still pause while their one owner is cut off, which costs no data and no answer.

**Test.** `RepairPlannerTest.workerThatIsCutOffFromTheCatalogLeadsNoRestoreWhileAnotherCan` failed before the fix.

**Cost.** None.
