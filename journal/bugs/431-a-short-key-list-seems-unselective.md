# 431: A join with a short list of keys was estimated to keep every row

A column of `VALUES`, `unnest` or `generate_series` has no measured distinct count, only its row count as an upper bound. If either key was unmeasured, the estimator
took the smaller domain. Three ids against a table's million then seemed to match all of its rows, so the list was joined last, after a shuffle of the large tables.

With one measured key, the estimator now takes that key's domain. Test: `JoinPlanningTest.treatsAShortListOfKeysAsSelective`.
