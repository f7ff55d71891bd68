# commit-5: a view that was created beside an ALTER returned wrong values

**Found by** a model tester of histories. A view returned 1.2 for 1.2345 after a concurrent widening. A temporary view returned a
column that another session had added (found again by a model tester of clients, as commit-21). A replacement lost a concurrent comment.

**Cause.** The catalog checked only that the view's columns exist. The catalog also renumbered a new column if the commit had only
`ADD COLUMN` changes, which was decided after the temporary view had been removed from the list.

**Fix.** `CreateView` verifies the name, type and nullability of each column that it uses, and the definition and comments of the view
that it replaces ([commit-1](commit-1-verified-definitions.md)). Column ids are released only if the whole transaction consists of
`ADD COLUMN`.

**Tests.** The pairs of `CREATE_VIEW`, `REPLACE_VIEW` and `COMMENT_VIEW` in `TransactionPairTest`, and
`DefinitionConflictTest.temporaryViewDoesNotGetTheColumnOfAnotherSession`, failed before the fix.
`concurrent_schema_changes_are_not_validated.py` passes.

**Cost.** Those transactions fail with 40001.
