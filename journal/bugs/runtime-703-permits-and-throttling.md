# runtime-703: a large query waited for the end of long ones, and a role stayed throttled

**Found by** a model reviewer of the known gaps.

**Symptom.** Once long queries of four to twelve roles held all permits of a worker, a further role's large query waited until one ended, or for its limit of an hour, even if they used almost no memory. After an overload of 40 or more workers, a role near the peak rate stayed throttled while another role or maintenance was active.

**Cause.** A permit counted with its estimate for as long as its query ran. The throttle held the queues at a target below the level at which it begins.

**Fix of the permits.** For a share without a permit, a query that has run for 5 s counts with the worker's measured unspillable memory and a quarter of its buffers. New queries count in full, so a burst cannot exceed the pool before it is measured.
This only grants more, so it adds no wait. Preemption was not built: the restarted query could starve.

**Fix of the throttle.** After 120 views without an overload, a probe raises the level by 5% per view. It ends with the release, or returns to the earlier level at the first overloaded view.
A target that rises with the admitted share was rejected by reasoning: each coordinator has its own level, so those that admit more would displace the others.

**Cost.** More queries can run than the pool has permits, so long ones spill sooner. A role that does exceed the capacity overloads the cluster for a few seconds about every two minutes.
In the model of `OwnerThrottleTest`, at ten times the capacity, the backlog stayed below 0.5 s and no read of the light role was refused. No fleet has run it.

**Left.** A query still waits while the memory is really in use, and behind an exclusive permit, granted or waiting.

**Test.** `OverloadTest.largeQueryOfAFurtherRoleStartsBesideLongQueries`, which failed as a known bug on a cluster of one such worker, and two cases of `PermitQueueTest`, written with the fix.
`OwnerThrottleTest.throttlingEndsAtARateThatTheClusterSustains` and `aProbeThatOverloadsTheClusterEndsAtOnce` failed with the probe turned off.
