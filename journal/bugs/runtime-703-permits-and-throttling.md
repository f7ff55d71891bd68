# runtime-703: a large query can wait for the end of long ones, and a role can stay throttled (open)

**Found by** a model reviewer of the known gaps.

**Symptom.** Once long queries of about a dozen roles hold all permits of a worker, a further role's large query waits until one ends, or for its limit of an hour. After an overload of 40 or more workers, a role near the peak rate can stay throttled while another role or maintenance is active.

**Cause.** Permits are never taken back. The throttle holds the queues at a target below the level at which it begins.

**Attempts.** None was built. Granting beyond the capacity only moves the wait to a later role, and restarting a running query can starve it; that needs a policy of preemption. Releasing the throttle periodically would let the overload reach the lighter roles again, which only a fleet can weigh.

**Test.** `KnownOverloadBugsTest.largeQueryOfAFurtherRoleStartsBesideLongQueries`. No test shows the throttling.
