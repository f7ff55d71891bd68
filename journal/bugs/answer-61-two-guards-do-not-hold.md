# answer-61: two kinds of guard do not reach a correlated subquery

**Found by** a model tester of the fixes to answer-8. `6b86ebf` has the defect too. It is open.

**Symptom.** A correlated subquery under `CASE` or `COALESCE` fails, for example with 22012, on a row that its guard excludes, if the guard uses both sides of a `FULL JOIN`,
or is volatile and in a recursive term. No result is wrong.

**Cause.** A guard holds because the subquery runs on the outer values of the admitted rows, which reads those rows twice. The subquery of a `FULL JOIN` is computed on one side, before
the pairs exist. Rows with a volatile value must be shared to be read twice, and a recursive term cannot share a plan.

**Tried.** Sharing the volatile guard in both places refused queries that `6b86ebf` answers, and was undone; see answer-8.

A second attempt guards the subquery on its side by `EXISTS` over the other side. It was tried as a rewrite of the SQL, once each, on 30,000 rows per side and a loaded machine.
With the guard alone in the `EXISTS`, a row that is no partner admits the subquery, which still fails, and a query that works in 0.17 s took 3.6 s. With the join's equality too, the result
is PostgreSQL's, in 0.37 s. The rewrite was not built: it reads the other side twice, so it is wrong for a volatile one, and it would change the plan of every such query that works.

**Untried.** Number the rows of the right side, compute the left join on them as a dependent join, and join the result to them again by that number. That gathers the
right side on one worker, and cannot serve a correlated or recursive `FULL JOIN`. The recursive case needs an operator that evaluates a subquery row by row.

A later reading found a further obstacle to both rewrites. The analyzer can use a plan twice only under new column ids, and it learns of such a guard only after it has bound the condition and the names of both
sides to the old ones. Renaming those, with the whole rows and row markers that refer to them, risks wrong results for the sake of an error. Nothing was built.

**Test.** `SubqueryGuardTest`, which is expected to fail.
