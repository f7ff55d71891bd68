# Row policies and column grants

**Problem.** A view was the only way to hide a row or column, and it cannot restrict writes. Rollups, indexes, upserts and external tables were being added at the same time, each with a path of its own to a table's rows.

| Where to enforce | Verdict |
|---|---|
| In each command | A new command that forgets it leaks |
| A rewrite of each scan in the finished plan | The plan no longer knows which view's owner reads a scan, or whether a write reads its target |
| **In the analyzer, with two refusals behind it** | Chosen |

The analyzer adds the filter and its [barrier](barrier-pruning.md), and the checks of new rows. `CatalogView.checkPrivilege`, which other commands call, now means all rows and refuses a role under policies.
`PolicyGuard` refuses any plan that scans such a table outside a barrier, unless it writes the rows back to that table. `hasPrivilege` does not count column grants, so code that does not know them denies access.

**A condition is stored as a view,** `SELECT 1 FROM t WHERE (condition)`. It so has the [bindings](view-bindings.md) that protect a view from renames, time zones and temporary tables, and the view printer
gives `pg_dump` its current text. The catalog does not track the tables of its subqueries. The coordinator refuses their drop, and if a race gets past that, the policy fails every statement: the name of a
dropped column could otherwise resolve to a column of the outer table.

**Column grants** are an extension of the relation, so undo and backups have them without a new kind of change. Uses are checked by plan column, not by the statement's dependencies: those merge two references
to one table, and `UPDATE t SET a = (SELECT max(a) FROM t)` must not get the `SELECT` policies on its target. An unreadable column is also replaced by NULL, in case some syntax misses the check.

**Caches** needed nothing, since their keys are the analyzed plan. A worker of level 5 is kept out by the feature level. Checked with `6e1d1183`: the statements fail while one such worker is left, and it does not start after the rise.

**Scalar subqueries.** `region = (SELECT ...)` fails for a second row, and only if some row of the table reaches it, so the barrier forbade pruning: a lookup took 200 ms. Raising the error unconditionally would break
policies that reach the subquery for no row. The coordinator now runs such a subquery first, and plans again with pruning if it returns at most one row. That applies to views too.
Planning twice left a lookup at 1.49 to 1.61 times the owner's time. The first plan now assumes a single row, and is replaced only if the subquery returns more: 1.29 to 1.33, and 1.46 just after a restart
(five medians of 400 alternating lookups each, at load averages of 105 to 145).

**Figures** are in `docs/row-security.md`. The first comparison was with the owner's unfiltered query, and showed up to 2.4 times. That is the cost of the condition: the owner pays nearly the same with it in `WHERE`.

**Left.** The check of new rows is volatile, so that it stays above joins, and a volatile plan spools its changed rows on the coordinator: an `UPDATE` of 500,000 rows took 1.19 s against the owner's 0.62, in one run.
