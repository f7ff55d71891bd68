# load-33: a dump restored views that returned other rows

**Found by** a model tester of the drivers. `6b86ebf` has the defect too.

**Symptom.** `'2026-01-02' BETWEEN valid_from AND valid_until`, with a `date` and a `timestamptz`, compared the date with the day before after a restore.
`to_json(parcels)` lost the table's new columns and names after the table was renamed.

**Cause.** `ViewPrinter` returned its last form of the text without a check. It printed a literal for one of its types only, and replaced a table by a subquery,
whose whole row is another value.

**Fix.** If the literal in the session's zone changes the plan, it is printed with its original local time and offset, which has the right value for all three types.
A relation whose whole row is used gets the old names as column aliases, which leave that row alone. The last form cannot have the view's plan, so `PlanValues`
compares its literals and row types. If they differ, the definition starts with a message that makes it a syntax error. An error of `pg_get_viewdef` was rejected: it would
fail every listing of views, and the dump of all other objects.

**Tests.** In `ViewBindingTest`: `shownDefinitionKeepsWholeRowsAfterChangesOfTheirTable`, `shownDefinitionKeepsEachTypeOfALiteral` and
`definitionThatNoTextExpressesDoesNotRestore`. Sixteen of their 22 cases failed before the fix. The tester's script passes.

**A regression.** The same tester saw `... UNION ALL SELECT '2026-01-05'` get that message: its plan also holds the literal as an unused text, which the comparison now skips.
Two cases of `viewAndItsShownDefinitionKeepTheirRowsWhenNamesAreSwapped` cover it, and that test failed before.

**Cost.** Three rare kinds of view fail to restore, with that message (load-43); `docs/statements.md` names them. Printing a view that needs the later forms takes up to five more analyses.
