# answer-61: two kinds of guard do not reach a correlated subquery

**Found by** a model tester of the fixes to answer-8. `6b86ebf` has the defect too.

**Symptom.** A correlated subquery under `CASE` or `COALESCE` fails, for example with 22012, on a row that its guard excludes, if the guard uses both sides of a `FULL JOIN`,
or is volatile and in a recursive term. No result is wrong.

**Cause.** A guard holds because the subquery runs on the outer values of the admitted rows, which reads those rows twice. The subquery of a `FULL JOIN` is computed on one side, before
the pairs exist. Rows with a volatile value must be shared to be read twice, and a recursive term cannot share a plan.

**Earlier attempts.** Sharing the volatile guard in both places refused queries that `6b86ebf` answers, and was undone; see answer-8.

A second attempt guards the subquery on its side by `EXISTS` over the other side. It was tried as a rewrite of the SQL, once each, on 30,000 rows per side and a loaded machine.
With the guard alone in the `EXISTS`, a row that is no partner admits the subquery, which still fails, and a query that works in 0.17 s took 3.6 s. With the join's equality too, the result
is PostgreSQL's, in 0.37 s. The rewrite was not built: it reads the other side twice, so it is wrong for a volatile one, and it would change the plan of every such query that works.

**Fix for `FULL JOIN`.** `FullJoinPlanner` numbers the rows of each side, and joins them on the other conjuncts. The subquery is then an ordinary guarded one on the pairs. A window finds the rows
none of whose pairs has passed, and pads them. Each side is read once, so it may be volatile or correlated. The names of both sides are already bound to their column ids, so the plan below the padding is
renamed instead of the names; `ColumnRenamer` moved to the module `plan` for that. A subquery that itself uses both sides, which was refused, takes the same path.

**Fix for a recursive term.** A work table can be read twice. `StoredOuterRows` makes the volatile rows the anchor of a nested recursion, whose one productive iteration evaluates the subquery.
It does so for every correlated subquery over such rows, since a later one could not look through that recursion for its outer values.

**Cost.** Such a `FULL JOIN` gathers each side on one worker and sorts its pairs twice; [answer-1603](answer-1603-guarded-full-join-is-slow.md) limits that to subqueries that can fail. Without an equality in its condition it sorts the cross product.
`CREATE TABLE AS` treats its `numeric` columns as computed. Such a recursive term starts two more iterations in each of its own. Neither was timed.

**Test.** The last four cases of `subquery/guards.slt`. They replace `SubqueryGuardTest`, whose two queries failed before. Of 900 generated queries and `MERGE` statements on three workers, 874 equal
the results of PostgreSQL 18, which fails the others.
