# security-10: pruning revealed the values of hidden rows (fixed)

**Found by** a model tester of the fixes to security. 21 queries and `nyala_query_cache_bytes` gave a hidden salary exactly. After a first
fix, which stopped only the reader's comparisons, a second model tester read it again through a subquery and an error of the view.

**Cause.** Whatever the reader's statement lets a scan skip depends on hidden rows. That shows in counters, and in whether a condition
of the view fails. Comparisons, key queries, semi joins with broadcast keys, routing by bounds, runtime filters, top-N thresholds and
the estimates of ranges all crossed the barrier.

**Fix.** `ViewBarriers` decides once from the view's plan by which columns a statement may prune: all if the view excludes no row, none if it
can fail on a row that it excludes, and otherwise partition keys. Each of those rules reads that from the barrier. In a fragment, the
barrier becomes a `Limit` that keeps all rows, which no runtime filter passes, so the protocol is unchanged. An error of a view's
select list could quote a hidden column too, and now loses its message as well.

A third model tester made a view fail through a setting of the reader. An operand without columns now counts as safe only if it folds, and a `sum` only if it cannot overflow.

**Given up at first.** A statement that prunes by partition keys does less work if no partition matches. Run time, processor time, network bytes
and started fragments all show that, whichever counter is hidden. The only way to make them equal is to scan every partition for each
statement, which makes a view of a large table unusable; `6b86ebf` promises that pruning, and lists the run time as a limit. Likewise,
the rows that arrive before an error of the view show about where in the scan the failing row lies.

The counters were closed later by a [token](../metrics-token.md). Pruning by all columns returned with [deferred conditions](../barrier-pruning.md). The run time was closed with [security-712](security-712-run-time-reveals-bounds.md).

**Tests.** `ViewSecurityTest`: 6 of the 8 cases of the error, the case of the select list, and 4 cases of the scanned rows failed before the fix.
`SecurityBarrierTest` had required that a comparison of an ordinary column
reaches the scan, and now requires that it does not.

**Cost.** For a role that cannot read its tables, a view that filters, joins or groups skips no files or pages by the role's conditions on other
columns than partition keys, and its aggregates are not cached by file. One whose conditions can fail is scanned whole. Not timed.
