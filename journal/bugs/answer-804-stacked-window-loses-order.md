# answer-804: a subquery's order does not reach a window after a partitioned one

**Found by** a model tester of transactions and query execution, by reading the code, in `41c27de6`.

**Symptom.** `SELECT count(*) OVER (PARTITION BY depot), row_number() OVER () FROM (SELECT ... ORDER BY id DESC) s` numbers the rows in another order than the subquery's.
With the two items swapped, it follows that order. PostgreSQL leaves this result open, but `docs/differences.md` says that the order reaches windows.

**Cause.** The windows of one select list are stacked, and `ImpliedOrder.exposeOrder` passed the sort keys only through a window without `PARTITION BY`.

**Fix.** It passes them through any window without an order of its own. The caller needs only the key columns, not sorted rows.

**Cost.** A query that returns such a window's rows over a sorted subquery sorts them once more. Not measured.

**Test.** `StackedWindowOrderTest`, which was a known failure.
