# operations-55: concurrent removals of running holders lose a temporary table

**Found by** a model tester of the fix of operations-54.

**Symptom.** Three sessions call `system.set_worker_lifecycle(name, 'removed')` at once, without a drain, for the three running holders of a temporary file.
All three succeed, and each read of the table then fails with 57P03 (3 of 3 runs). If the calls run one after the other, the third fails with 55000 and the rows stay.

**Cause,** according to the tester. `RemovalGuard.checkLastTemporaryReplicas` receives only a count. The holder that verified the file is not among the `keeperNames` of
`Change.VerifyReplicas`, so the commit does not check that it remains, and each holder verifies for the others.

**Fix.** Not attempted. The tester proposes to return the verifying holders in the response.

**Test.** `TemporaryTableFaultTest.concurrentRemovalsKeepOneHolderOfATemporaryFile`, an intermittent `@KnownBug`, since it cannot force the race. It failed at its stated assertion in its one run.
