# commit-703: retention dropped current partitions by one worker's clock

**Found by** a model tester of live tables.

**Symptom.** After an outage, the first worker to start had its clock two years ahead. It dropped all partitions of a table with a retention of 400 days.

**Cause.** It asked up to two available peers for their time, and accepted none.

**Fix.** `ClockQuorum` requires the clocks of three workers, or of all in a smaller cluster. It counts the witnesses in the metadata too, since a new health service does not know the workers that are down.

The expiry of the audit log and the query history had the same mistake, which a model tester of operations also reported as security-842. It now uses the same count. Other uses of the wall clock were read: an Iceberg export expires snapshots by its worker's clock, but keeps the last two, and its table is the source of truth.

**Tests.** `RetentionEnforcerTest`, of which three cases failed before the fix, and `LogExpiryTest`, of which two fail without it.

**Cost.** In a cluster of two or three workers nothing expires while one is down and not removed.
