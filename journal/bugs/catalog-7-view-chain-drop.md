# catalog-7: a cascade over a long chain of views crashed every catalog replica

**Found by** a model tester of the catalog.

**Symptom.** `CREATE OR REPLACE VIEW` can link views into a chain of any length, because the nesting limit is checked only below
the replaced view. `DROP TABLE ... CASCADE` under 12,000 such views was committed, and then ended with `StackOverflowError` on all
replicas, at every replay.

**Cause.** `RelationEditor.dropWithDependents` called itself once per link, and searched all views each time.

**Fix.** It indexes the dependents once, and walks them with a queue. The resulting state is the same: only tables leave undo
entries, and a table is never a dependent. A log that already holds such an entry therefore replays. The other walks of the editors
(view cycles, role memberships) were already iterative, and types nest at most 64 levels.

**Test.** `LargeDefinitionsTest.cascadeDropsALongChainOfViews` drops a table, a column and a schema under 30,000 views. All three
cases failed with `StackOverflowError` before the fix.

**Original script.** Both variants of `view_chain_drop_poisons_catalog_log.py` exit with 0.

**Cost.** None.
