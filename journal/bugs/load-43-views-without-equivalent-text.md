# load-43: a few rare kinds of view cannot be dumped (open)

**Found by** model testers of the fix of [load-33](load-33-dump-changes-view-rows.md), as its remainder. In `6b86ebf` they restored with other rows.

**Symptom.** The definition of such a view starts with a message that makes its restore fail. `docs/statements.md` names them.

**Cause.** `ViewPrinter` edits the stored text, and none of its five styles has the meaning of these views.

**Tried.** The styles `ALIASED` and `MIXED`, which cover the other views of whole rows. A printer of plans would cover all of them, and was not built.

Then `(expression).*` was printed with the expression once per field. That is kept, since each such text is checked against the view's plan. It failed that check if the expression has an
aggregate or a window function, because each repetition skips a column id. The plans are now compared with renumbered columns, which three more cases cover.
A subquery is still refused: each repetition runs by itself, and with `LIMIT` the fields could come from different rows. Splitting a literal's `IN` was not built.

A function in `FROM` that returns another view's row, as in `unnest(ARRAY[parcels]) u`, is now wrapped in a subquery that selects the known fields. Like the style `WRAPPED`, that text is checked
only for its literals and row types. `RowFunctionColumns` selects them by position, since the outputs of `ROWS FROM` or of an `unnest` of several arrays can have equal names. Such an item is still refused if it also returns a struct,
whose expansion depends on the aliases, or a changed row of a table that the view names itself, whose positions differ between the styles.

`(unnest(ARRAY[parcels])).*` is printed with one call per field. The comparison of the plans merges equal calls of `unnest` that are not volatile, so a volatile argument or a subquery in it is still refused.

**`pg_dump` exited with 0** for a dump that would not restore. It now fails and names the view: `pg_get_viewdef` raises an error if the search path is empty, as `pg_dump` sets it. Other sessions
still get the text, so listings of views work. The cost is that such a view must be defined again, or excluded, before anything is dumped.

**Tests.** `ViewRowFieldTest.definitionThatListsTheFieldsOfAnotherViewRestores`, which now uses a subquery, is expected to fail. Its former input with `ROWS FROM` is a case of
`viewAndItsDefinitionKeepTheirFieldsWhenNamesAreSwapped`, where it and seven more with several outputs or `(unnest(...)).*` failed before, as did `(coalesce(parcels)).*`. So did `ViewDumpTest.dumpFailsForAViewThatWouldNotRestore`.
