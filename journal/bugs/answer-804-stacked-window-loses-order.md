# answer-804: a subquery's order does not reach a window after a partitioned one (open)

**Found by** a model tester of transactions and query execution, by reading the code, in `41c27de6`.

**Symptom.** `SELECT count(*) OVER (PARTITION BY depot), row_number() OVER () FROM (SELECT ... ORDER BY id DESC) s` numbers the rows in another order than the subquery's.
With the two items swapped, it follows that order. PostgreSQL leaves this result open, but `docs/differences.md` says that the order reaches windows.

**Cause.** The windows of one select list are stacked, and `ImpliedOrder.exposeOrder` passes the sort keys only through a window without `PARTITION BY`.

**Untried fix.** Pass the keys through the other windows of the same select list. The caller needs only the key columns, not sorted rows.

**Test.** `StackedWindowOrderTest`, which is expected to fail.
