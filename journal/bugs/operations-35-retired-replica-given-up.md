# operations-35: a passing error made a worker give up a replica that an undo needs

**Found by** a model tester that read the code.

**Symptom.** A missing replica of a dropped table stayed missing until the next inventory, and a corrupt one until the next scrub.

**Cause.** `ReplicaRestorer` gave such a file up after any error, if all members of its set were listed as alive.

**Fix.** It does so only if every source has answered that it has no intact copy. Removed workers are no longer among the sources.

**Test.** `ReplicaRestorerTest.givesUpARetiredFileOnlyIfNoMemberHasIt` failed without the fix.

**Cost.** While a former member is down, a lost file of an earlier version counts as damaged until its grace period ends.
