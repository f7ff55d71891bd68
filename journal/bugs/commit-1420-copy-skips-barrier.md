# commit-1420: `COPY FROM` missed a commit that had ended with 40003

**Found by** a model tester of the core, as a lead. A model developer reproduced it on real processes.

**Symptom.** `CREATE TABLE tenant.events` ended with 40003. A later `COPY events FROM STDIN` under `search_path = tenant, public` was acknowledged after that commit, and its rows were in `public.events`.

**Cause.** `COPY` skipped the write barrier, since it reads no rows. It does read a name, privileges and policies, and its commit verifies only the name of the table that it found.

**Fix.** It passes the barrier like an `INSERT ... SELECT`, unless its table is temporary.

**Test.** `UnknownOutcomeTest` failed before the fix. `SessionVisibilityTest.writePassesTheBarrierBeforeItsSnapshot` has the statement too.

**Cost.** One round trip to the catalog, at most once a second in a transaction. During an outage a `COPY` fails before its input instead of after it. Under `REPEATABLE READ` it fails with 40001 if the snapshot lacks an overdue commit, as other writes do.
