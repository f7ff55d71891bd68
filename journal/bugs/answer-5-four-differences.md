# answer-5: four small differences

**Found by** a model tester of answers.

| Difference | Cause | Fix | Test |
|---|---|---|---|
| `approx_count_distinct` gave 34,059 for 250,000 | It used the hash tables' 32-bit hash of unconstrained `numeric`. The linear hash of 128-bit values was as weak: 999 for 250,000 | The sketch mixes all bits of each part of a value. The hash for shuffles and stored statistics is unchanged | `RepeatedEvaluationTest` |
| `region.*` was ambiguous | The qualifier was resolved as a column first | The relation comes first | `select/names.slt` |
| `OVER (ORDER BY (SELECT NULL))` lost the subquery's order | Only an empty `ORDER BY` inherited it | Constant keys are dropped, unless a `GROUPS` frame or a `RANGE` offset needs them | `subquery/inherited_order.slt` |
| Two equal volatile aggregate calls were one sample | Equal calls were merged | They are separate, also window calls, and still match in `ORDER BY` | `select/evaluation_count.slt` |

Each test failed before the fix.

**Cost.** The new hash applies from feature level 3; see answer-16.
