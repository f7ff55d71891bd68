# answer-65: `(p).kg` did not match the key `p.kg`

**Found by** a model tester of views. `6b86ebf` has the defect too.

**Symptom.** `SELECT (p).kg FROM parcels p GROUP BY p.kg` failed with 42803, as did the reverse, and `SELECT DISTINCT (p).kg ... ORDER BY p.kg` was refused. PostgreSQL 15 answers them.

**Cause.** `(p).kg` is bound as a field of the whole row, which uses every column.

**Fix.** The canonical form, by which keys are matched, replaces such a field by its column. Binding it to the column was rejected: `SELECT (p).kg ... GROUP BY p`, which PostgreSQL
refuses, works in `6b86ebf`, and a stored view may use it.

**Test.** `ViewRowFieldTest.fieldOfAWholeRowIsTheSameKeyAsItsColumn`, which failed before the fix.

**Cost.** If both `p` and `p.kg` are keys of grouping sets, `(p).kg` follows `p.kg`, as in PostgreSQL, where it followed `p`.
