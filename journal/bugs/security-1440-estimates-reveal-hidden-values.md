# security-1440: the estimates of a plan revealed hidden values

**Found by** a model developer, from the lead that a plan may depend on the distinct counts of hidden rows. By its code, release 0.5 has it too.

**Symptom.** A role measures an estimate by joining a view with series of growing sizes, since the order of the rows shows the probe side. Three estimates depended on hidden values:

| Role | Learns |
|---|---|
| Reads `WHERE amount < 4000`, or `amount < 4000 AS is_low` | The hidden maximum, from the selectivity of the view's own condition |
| Inserts a guess under a policy | Whether a hidden row has that value, from the column's distinct count |
| Has `SELECT (id)` and `INSERT`, under `max_scanned_bytes` | The same, from the limit's estimate, which divided the files' sizes by the distinct counts of all columns |

**Cause.** The estimator removed the extremes only from a scan with conditions of the reader, and used all other statistics unchanged.

**Fix.** Every estimate takes its statistics from `VisibleStatistics`. A table below a barrier that hides rows or computes a value has no extremes there, except the rounded ones of a partition key of time.
A column that the role cannot read in all rows has no counts either, if the role that logged in may write the table; `SET ROLE` does not lift that. Under a scan limit, such a statement gets the estimate of a barrier.

**Rejected.** Rounding the distinct count: a writer adds values until it is just below a step. Hiding the counts from every reader: a role that cannot write learns only the documented totals.

**Cost.** A range in the condition of such a view counts as 35% of the rows. A role that writes under a policy gets the plans of a table without statistics, so its joins may be slower, and its groupings may count as large. Not timed.

**Left.** Two logins that cooperate, one that writes and one that only reads, can still confirm a guess. [security.md](../../docs/security.md#limits) says so.

**Test.** `HiddenStatisticsTest.joinOrderDoesNotDependOnAHiddenMaximum` and `joinOrderDoesNotConfirmTheGuessOfAWriter` failed before the fix, in both cases each. So did the case without a policy of
`RowPolicyTest.scanEstimateDoesNotConfirmTheGuessOfAWriter`; the other case never ran in its present form without the fix.
