# answer-9: duplicate JSON keys and a negative `LIMIT`

**Found by** a model tester of answers.

**Symptom.** `'{"a":{"x":1},"a":{"y":2}}'::json #>> '{a,x}'` was NULL instead of 1. A negative `LIMIT` or `OFFSET` that was correlated, or
came from a subquery, raised no error.

**Cause.** Each step of a path kept only the last member with its key. Only constant counts were checked.

**Fix.** A path continues in every member with the key, from the last, and returns the first value that it reaches. Every count passes
through `$check_limit` or `$check_offset`.

Of 60,000 random documents and paths, 5 then differed from PostgreSQL, all with a negative index. That is its defect, and
`docs/differences.md` has the minimal case.

**Test.** The last records of `select/jsonb.slt` and `select/order_and_limit.slt`. Four of them failed before the fix; two check that a
condition still guards the count. There is no original script.

**Cost.** Workers of earlier releases lack the functions, so a count that is not constant is checked only from feature level 4 on. As
with other run-time errors, there is none if the limited query has no rows.
