# An automatic rollup ran a reader's expression on hidden rows

Under the policy `o = 0`, a reader repeated `max(... / CASE WHEN id = 7 AND salary > N THEN 0 ELSE 1 END)` on 1.2 million rows. Row 7 was hidden, so the query succeeded, and proposed a rollup.
The build reads every row. With N below the salary it failed for that file, and the query kept taking about 200 ms; with N above, it took about 30 ms. Any predicate on hidden rows could be tested so.

Refusing only expressions that can fail is not enough: a key of the reader's choice can push a file's groups over a size limit. Refusing all proposals behind a barrier would deny rollups to
companies whose analysts all have policies. Such a proposal may now consist only of columns, their infallible casts and their time units. Rollups that others declared or proposed still match.
`RollupProposalTest.proposesNoExpressionOverHiddenRows` failed before the fix.
