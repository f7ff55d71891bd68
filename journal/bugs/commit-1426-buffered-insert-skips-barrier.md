# commit-1426: a buffered `INSERT` in an open transaction missed a commit that had ended with 40003

**Found by** a model developer who read the code. A model tester showed it on real processes too, also on release 0.5, as commit-1625.

**Symptom.** A `READ COMMITTED` transaction had made a write. Another session's `CREATE TABLE tenant.events` ended with 40003. A later `INSERT INTO events VALUES (2)` of that transaction under `search_path = tenant, public` committed after it, and its row was in `public.events`.

**Cause.** A buffered `INSERT` renewed no expired write barrier, since it reads no rows. Like the `COPY` of [commit-1420](commit-1420-copy-skips-barrier.md), it reads a name, columns, privileges and policies.

**Fix.** Every write of a permanent table renews an expired barrier before its snapshot. That replaces the separate renewal of [commit-1121](commit-1121-values-subquery-misses-unconfirmed-commit.md).

**Tests.** `UnknownOutcomeTest` and `SessionVisibilityTest.insertOfValuesRenewsAnExpiredBarrier` both failed before the fix. The latter used to require the omission.
A first version of the fault test passed without the fix: it sent `COMMIT` during the fault, which failed for lack of a second replica, and the retry began a new transaction.

**Cost.** One round trip to the catalog, at most once a second in a transaction. During an outage such an `INSERT` waits and can fail with 57P03, like an `UPDATE`. It used to succeed, and its transaction could commit if the outage had ended by then.
