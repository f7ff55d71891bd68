# operations-19: a copied cluster directory on other ports connected to the original

**Found by** a model tester that followed up earlier leads.

**Symptom.** Workers of the copy and of the original displaced each other, and the original's workers halted as forks.

**Cause.** The copied `membership` files held the original's addresses, and the copy has the same secret and cluster id.

**Fix.** The stored view records the address of its node, and a node at another address ignores it.

**Test.** `OperatorMistakeTest.aCopyOnOtherPortsDoesNotKnowTheOriginalsWorkers`.

**Original script.** `copied_cluster_directory_joins_original.py` passes. The test failed with the fix disabled.

**Cost.** A worker that moves to another address needs the health service to find its peers. A directory that was last written by an earlier
release has no such record. The copy still has the original's id; a restore with `--new-cluster` gives it its own.
