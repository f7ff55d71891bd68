# runtime-22: 53200 from `string_agg`, and low counters after a backup scan

**Found by** earlier measurements: [spilling.md](../spilling.md) and [deployment-check.md](../deployment-check.md).

**`string_agg`.** The failure with values of 19 MB under a limit of 102 MiB did not repeat, but the original statement is not
recorded. Values of 19 and 24 MB succeeded with one group and with eight. Values of 32 MB failed with 53200 in both cases, as
`docs/execution.md` says: one value cannot spill, and building it takes three to six times its size.
`StatementLimitsTest.aggregationOfLongValuesSpills` keeps the case of 19 MB.

**Counters.** A scan of 30,000 rows showed 19,000 to 20,000 after backup scans, because `AttemptProfile` added only their processor time. It now adds the
rows that a node's backup scans read beyond that node's own. That alone still lost rows in about 15 of 500 statements: a backup's rows went over the data
connection, and could end the query before its report came. Up to 64 KiB now travel inside the report, as other scans' rows do, which an earlier
coordinator accepts too. `RoutedJoinFaultTest.statementWithBackupScansCountsAllScannedRows` failed before, and then passed with 450 statements.

**Late reports.** Larger outputs and shuffles travel apart from their sender's figures. Waiting for those would make a result wait for a slow worker. The
coordinator now keeps the `ProfileCollector` of a successful attempt, for at most 100 attempts, and adds each later report to the statement's row and page. The
cancellation of such an attempt asks for the figures, in a new field. An earlier release ignores it, and its share is then missing as before.

`AttemptScheduleTest.reportsThatArriveAfterTheResultAreAddedToTheStatement` failed without that. `statementWithALargeResultCountsAllScannedRows` now waits for
the late reports. It shows the defect only in some runs, and passed in the one run without the fix. `WebPageTest` runs with the default `hedging` again.

**Cost.** One more message from each node that is cancelled after a success. A row that is read before a late report arrives lacks it, as do the line in the
statement log and `nyala_query_scanned_rows_total`, which are written when the statement ends.
