# answer-950: the marker of a call still refuses views of 0.5

**Found by** a model tester of regressions. Never released.

**Symptom.** After the upgrade, views such as `SELECT DISTINCT first(a, b) ... ORDER BY a` failed with 42P10, and `named_struct(f(b), a)` with 22023. So did `pg_dump`.

**Cause.** The fix of answer-923 restored only the matching of grouping keys. `DISTINCT` compares expressions too, and some functions need a constant.

**Fix.** Only the clauses of a `SELECT` get markers. If those fail with one of the two errors, they are analyzed again without markers, which is the meaning that 0.5 gave them. That holds for
new text too, so that the dump of such a view restores.

**Cost.** Such a `SELECT`, which PostgreSQL refuses, keeps the confusion of answer-706 between a call and an equal grouping key.

**Test.** The last cases of `statement/functions.slt`.
