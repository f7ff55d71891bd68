# runtime-22: 53200 from `string_agg`, and low counters after a backup scan

**Found by** earlier measurements: [spilling.md](spilling.md) and [deployment-check.md](deployment-check.md). **Not changed.**

**`string_agg`.** The failure with values of 19 MB under a limit of 102 MiB did not repeat, but the original statement is not
recorded. Values of 19 and 24 MB succeeded with one group and with eight. Values of 32 MB failed with 53200 in both cases, as
`docs/execution.md` says: one value cannot spill, and building it takes three to six times its size.
`StatementLimitsTest.aggregationOfLongValuesSpills` keeps the case of 19 MB.

**Counters.** A result does not wait for the figures of a worker whose scan a backup has taken over, and the web page says how many
nodes' figures are missing. `AttemptProfile` adds only the processor time of backup scans, so a scan of 30,000 rows showed
19,000 to 20,000. Adding their rows too would count a file twice where both scans finish. No fix was attempted. `RoutedJoinFaultTest.statementWithBackupScansCountsAllScannedRows` shows it, as an
intermittent known bug.
