# commit-36: the wait for a lock's commit did not count towards the statement's timeout

**Found by** a model tester with a history checker. An `UPDATE` met one outage while it took a free lock and another at its commit, and waited
20 s where 14.5 s are promised.

**Cause.** `CatalogCalls.commitChanges` did not record its time, since it had been written for the last call of a statement.

**Fix.** It records it. A statement that waits for another transaction starts its timeout anew, or its requests, one a second, would use it up.
The documents now say so, and that a new start after a conflict does the same.

**Test.** `CatalogCallsTest.commitOfALockCountsTowardsTheTimeoutOfItsStatement` failed before the fix. The tester's script passes, with a wait of 13.3 s.

**Cost.** Such a statement fails earlier.
