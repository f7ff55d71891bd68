# SQL functions and pivots

**Problem.** Saved queries of other engines call functions such as `nvl`, and use `PIVOT`.

## Functions

The analyzer replaces a call by its body, so plans, workers and caches know no functions, and a replaced function changes every cache key by itself.

| Question | Choice | Reason |
|---|---|---|
| Subqueries in a body | Refused | Within a view they would run with its owner's privileges, which the function's owner could then use |
| Names in views, policies and bodies | Bound to function ids at creation | Otherwise anyone who may create in a schema of the search path could capture a policy's call with a better overload |
| Volatile arguments | Evaluated once, by `shareOperand` | A body may repeat its parameter |
| Calls in a rollup | Refused | Replacing the function would change what the rollup means |

The literals of a body are the subject of [answer-702](bugs/answer-702-function-literals-bound-by-caller.md), and concurrent callers that of [answer-713](bugs/answer-713-drop-races-with-dependent.md).

## Pivots

`PIVOT` becomes aggregates with `FILTER`, and `UNPIVOT` a cross join with its labels and a `CASE`. Neither needs an operator, and neither was timed.
Both words are recognized by what follows them, so `FROM t pivot (a, b)` remains an alias, and stored views need no new dialect.
