# answer-712: a view of 0.2 that unnests rows returns other values

**Found by** a model tester of earlier leads.

**Symptom.** `unnest(stops) WITH ORDINALITY u (stop, n)` gave the rows' second field as `n`.

**Cause.** Release 0.3 began to expand such rows into columns, in every dialect.

**Fix.** `ViewDialect.INITIAL` keeps one column. No current text has that meaning, so a dump fails and names the view.

**Test.** `FormerDefinitionTest.viewWithoutBindingsUnnestsRowsIntoOneColumn`.
