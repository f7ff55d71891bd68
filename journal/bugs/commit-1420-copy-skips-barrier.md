# commit-1420: `COPY FROM` missed a commit that had ended with 40003

**Found by** a model tester of the core, as a lead. A model developer and a model tester with a history checker each reproduced it on real processes, the latter as commit-1500.

**Symptom.** `CREATE TABLE tenant.events` ended with 40003. A later `COPY events FROM STDIN` under `search_path = tenant, public` was acknowledged after that commit, and its rows were in `public.events`.
It also stored 1.25 as 1.300 in a column that such a commit had widened, and passed a `REVOKE` and `ENABLE ROW LEVEL SECURITY`.

**Cause.** `COPY` skipped the write barrier, since it reads no rows. It does read a name, privileges and policies, and its commit verifies only the name of the table that it found.

**Fix.** It passes the barrier like an `INSERT ... SELECT`, unless its table is temporary.

**Test.** `UnknownOutcomeTest` failed before the fix. `SessionVisibilityTest.writePassesTheBarrierBeforeItsSnapshot` has the statement too. The tester's script exits with 0.

**Cost.** One round trip to the catalog, at most once a second in a transaction. During an outage a `COPY` fails before its input instead of after it. Under `REPEATABLE READ` it fails with 40001 if the snapshot lacks an overdue commit, as other writes do.
