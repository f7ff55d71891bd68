# answer-1: `max_by` with ties was evaluated twice

**Found by** a model tester of answers. A `WITH` query of `max_by(id, day)`, joined to itself, found 0 of 50 rows.

**Cause.** The optimizer copies a subplan if two executions give the same rows. It decided that from lists of aggregate names,
which lacked `max_by`, `min_by` and their aliases. The same test guards replicated scans, key queries, backup scans, the
aggregate cache and the second execution of a `DELETE`.

**Fix.** Each aggregate and window function declares an `OrderDependence`. The default is the strongest, so a function that
says nothing is computed once and gets the order of a sorted input. The lists are gone, and so is the executor's test for
names that end in `_agg`. Going through all declarations showed more cases: `median` of unconstrained `numeric` and of
`interval`, `percentile_cont` of `interval`, and the choosing aggregates over `bpchar`, whose equal values print differently.

Volatility has a safe default too: a function is volatile unless it is declared with `declareStable`. The same eight functions are volatile as before.

**Test.** `RepeatedEvaluationTest` takes every registered aggregate over seven types with ties, also as a window function. A
`WITH` query must equal itself, and if the plan copies it, both row orders must give one result. Before the fix 27 calls failed.
It also takes every registered volatile function. The check that parts add up to their total now covers all of these calls. Its first form, with four calls,
passed on the small table even before the fix; the original script covers that.

**Cost.** Such a `WITH` query is computed once in full, so each reference's filter no longer reaches its scan. A correlated one
with two references is now refused with 0A000, like the other nondeterministic ones. Not timed.
