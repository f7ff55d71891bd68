# answer-714: PIVOT on a real key leaves its cells NULL

**Found by** a model tester of reports.

**Symptom.** `FOR discount IN (0.1, 0.2)` matched no row, and `IN (2025)` on a text key failed.

**Cause.** The comparison followed PostgreSQL, which widens the key to `double precision`.

**Fix.** For a `real` or text key, a number is read as a value of the key's type. Other keys keep the comparison, so that 1.5 matches no integer.

**Test.** `select/pivot.slt`.
