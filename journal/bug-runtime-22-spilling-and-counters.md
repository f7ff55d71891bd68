# runtime-22: 53200 from `string_agg`, and low counters after a backup scan

**Found by** earlier measurements: [spilling.md](spilling.md) and [deployment-check.md](deployment-check.md). **Partly fixed.**

**`string_agg`.** The failure with values of 19 MB under a limit of 102 MiB did not repeat, but the original statement is not
recorded. Values of 19 and 24 MB succeeded with one group and with eight. Values of 32 MB failed with 53200 in both cases, as
`docs/execution.md` says: one value cannot spill, and building it takes three to six times its size.
`StatementLimitsTest.aggregationOfLongValuesSpills` keeps the case of 19 MB.

**Counters.** A scan of 30,000 rows showed 19,000 to 20,000 after backup scans, because `AttemptProfile` added only their processor time. It now adds the
rows that a node's backup scans read beyond that node's own. That alone still lost rows in about 15 of 500 statements: a backup's rows went over the data
connection, and could end the query before its report came. Up to 64 KiB now travel inside the report, as other scans' rows do, which an earlier
coordinator accepts too. `RoutedJoinFaultTest.statementWithBackupScansCountsAllScannedRows` failed before, and then passed with 450 statements.

**Still open.** Larger outputs and shuffles travel apart from their sender's figures, and a result does not wait for those, since it would then wait for a slow worker.
A fix would add late reports to finished rows of `system.queries`. `statementWithALargeResultCountsAllScannedRows` shows it, as an intermittent known bug.
