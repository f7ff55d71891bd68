# security-4: hidden values could be read through errors and `/metrics`

**Found by** a model tester of access control.

| Channel | Cause | Fix |
|---|---|---|
| Error 53200, exactly if a hidden salary exceeded a bound | Every condition that was declared infallible was copied below the barrier, and `ARRAY[...]` can still exceed the memory limit | `LeakproofConditions` lists what is allowed: comparisons, short scalar literals, infallible scalar casts, field access and `starts_with` |
| A failed array or struct cast quoted its value | The test for "can fail" was the optimizer's, which covers only casts from text | Any expression that can fail counts, and any set-returning function. Messages are removed for all error classes except a list of those that quote no values, which also covers the 42704 of security-7 |
| `nyala_query_scanned_rows_total` | It included statements on barrier views | It leaves them out |

**Test.** `ViewSecurityTest`; each of the three cases failed before the fix.

**Cost.** Conditions with other functions, such as `length`, no longer prune below a barrier. More errors of statements on such
views lose their message and keep only their SQLSTATE.

**Not closed.** Comparisons still pruned hidden rows; see security-10.
