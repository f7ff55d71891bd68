# answer-3: `QUALIFY` on the alias of a subquery made that column NULL

**Found by** a model tester of answers, with `QUALIFY coalesce(lag(id) OVER (...), amount) > 0`.

**Cause.** A subquery is a placeholder that is planned once, under the `CASE` and `COALESCE` guards of its first use and in that
use's projection. An alias in `QUALIFY`, and a sort key of a hypothetical `dense_rank`, use one placeholder twice.

**Fix.** `DeferredPlanner` first visits all uses, and plans a computation under the guards that they have in common. The select
items that `QUALIFY` or its windows name are planned before those, under their own guards only. An alias that puts a window
function into a window definition is error 42P20.

**Test.** `subquery/guards.slt`, which failed before the fix.

**Cost.** A subquery that `QUALIFY` names runs for all rows, also for those that the condition would not have asked it for.
