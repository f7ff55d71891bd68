# commit-57: a session with another search_path applied a labelled swap again

**Found by** a model tester of drivers. A labelled swap of qualified tables was repeated with `search_path = public` instead of `"$user", public`, and published the old table again.

**Cause.** The key of a cluster label has the search path as it was set ([commit-31](commit-31-user-schema-in-label-key.md)), so another spelling was another transaction.

**Fix.** Such a transaction records one more label, whose key has the schemas of the relations that it changed or skipped instead of the path. A repetition that only this label
recognizes is skipped. It fails with 42710 if a statement can read through the path too, as `CREATE VIEW` and `CREATE TABLE AS` can. Leaving the path out of the key would have
refused a job that runs one script on several schemas under one label.

A model tester of that fix found that a skipped `DROP TABLE IF EXISTS` counted every schema of the path, which the repetition, that finds the table, does not. A skip now counts the first
schema only, and a further label omits it.

A second tester found the reverse, a regression of that change: the first execution dropped a table of a later schema, which the repetition skipped. A third such label has the schemas of the statements without `IF EXISTS`, which both executions share.
Its first form, all schemas that were searched, missed a path with one more schema, as that tester showed. A transaction whose statements all have `IF EXISTS` keeps that form.
The markers of [commit-58](commit-58-conditional-swap-under-longer-path.md) close its gap, and have replaced the third label of the others ([commit-61](commit-61-shared-statement-refuses-other-schema.md)).

**Tests.** Five tests of `LoadLabelTest`, whose twelve cases failed before the fixes. The tester's script passes.

**Cost.** 16 to 48 bytes more per such transaction. Labels that were recorded before lack the new form.
