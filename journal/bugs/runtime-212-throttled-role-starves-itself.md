# runtime-212: a throttled role starved its own queries

**Symptom.** A role ran five short queries and a long one. After one slice of another role, the long one got none of the next 1,600 slices, instead of 100. No release had this.

**Cause.** `FairQueue` moves a role's queries to its throttled queue only when it polls them from the common one. The throttled queue always went first, so
once the other role had left, nothing polled the common queue while a throttled query was runnable.

**Fix.** While a role has queries in both queues, the two alternate, which drains the common one. Moving them all at once would need a pass over every lane.

**Test.** `FairQueueTest.aRolesThrottledQueriesDoNotStarveItsOtherQueries` failed before the fix.
