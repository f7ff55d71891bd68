# operations-870: with the audit log on, `node remove` needed the witnesses

**Found by** a model developer, when the test of operations-65 first ran with the default settings.

**Symptom.** While a majority of the witnesses was lost, `nyala node remove` failed with 57P03. That is when an operator needs it, to start the repair of their files.

**Cause.** The catalog exempts a commit from the wait for the witnesses only if it changes nothing but lifecycles. The statement's audit record was part of its commit. The tests ran without the audit log.

**Fix.** The record of such a commit goes through the worker's spool, like that of a login.

**Test.** `WitnessRemovalTest`, which now also finds the records, and `TemporaryTableFaultTest.theStoppedHolderOfThePausedWorkersTableIsNotRemoved`, which got 57P03 before the fix.

**Cost.** A crash of the coordinator within 5 s, or a commit with an unknown outcome, can leave such a change without a record.
