# commit-702: statements on policies, functions and external tables skipped the write barrier

**Found by** two model testers, of access control and of the core under faults.

**Symptom.** `CREATE POLICY` ended with 40003. `DROP POLICY IF EXISTS` was acknowledged, and the policy then took effect.

**Cause.** `WriteBarrier` listed the statements that write, with a default for the rest. Those added since were missing, as was `VACUUM FULL`.

**Fix.** The switch names every kind of statement, so a new one does not compile until it is classified. The switches that decide retries, load labels, the order of commits and the checks of removals do the same, and `SourceLayoutTest` rejects a default in them. Passing the barrier in `checkWritable` would be too late for `VACUUM FULL`, which calls it after its snapshot.

**Test.** `SessionVisibilityTest.writePassesTheBarrierBeforeItsSnapshot`, which failed before the fix.

**Cost.** One round trip to the catalog for these statements.
