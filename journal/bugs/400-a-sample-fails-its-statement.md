# 400: An error of a sample failed its statement

A sample or a key query lacks the statement's runtime filters, so it evaluates conditions on rows that the statement never reads.
`PlanRunner.fetchRows` ignored only its data exceptions (class 22) and 21000. A row's values can also cause 54000
(`repeat('x', 2000000000)`) and 0A000 (the unit `timezone` of a timestamp), and those failed a statement that succeeded without samples.

`ErrorKind.ROW_FAILURE` now lists the three SQLSTATEs. Ignoring every error was rejected: it would swallow a cancellation, and repeat the
wait for an unavailable file. Test: `AdaptiveJoinTest.ignoresAnErrorOfASample`.
