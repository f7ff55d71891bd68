# operations-1960: after a forced recovery, compaction could not read some deletion vectors

**Found by** a model tester in the final promise check. Release 0.5 has it.

**Symptom.** A write was open when the cluster stopped, a later one had committed a deletion vector, and `nyala recover --without` followed. Every merge of that file then failed with "no other worker has it". No row was lost or wrong.

**Cause.** Such a recovery marks all writes since the oldest open one as unknown, so they never count as closed. `DeletionVectorCache` looked up the replica set only for a closed write, and compaction passes no holders.

**Fix.** It does so for every write that is not open. That also covers a query whose file a repair has moved.

**Test.** `DeletionVectorCacheTest.findsTheHoldersInTheReplicaSetAfterAForcedRecovery` failed before.

**Cost.** None.
