# commit-31: a labelled transaction was applied twice after its role's schema appeared

**Found by** a model tester of the fix of [commit-24](commit-24-removal-repeated-under-label.md). A repeated `CREATE SCHEMA IF NOT EXISTS admin;
TRUNCATE staging` truncated again. So did a transaction whose `ALTER TABLE IF EXISTS` found a temporary table only the second time.

**Cause.** The key of the cluster label depended on the snapshot: on whether `$user` names a schema, and on whether a target is temporary.

**Fix.** The key has the search path as it was set, and the text of every statement with `IF EXISTS`.

**Tests.** Two cases of `LoadLabelTest` failed before the fix.
The tester's script passes.

**Cost.** Two roles that run the same statement on their own schemas under one label get 42710 for the second.
