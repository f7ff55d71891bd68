# security-922: the check of security-860 misses some changes of type (open)

**Found by** a model tester of the fixes to stored definitions.

**Symptom.** A wider type still changed a policy's rows: (a) while the policy's table was dropped, (b) as the scale of a replaced view, (c) inside `to_json(t)` or `json_agg`, and (d) as `double precision` beside a `numeric` of over 15 digits.

**Cause.** `PolicyTypes` saw neither dropped tables, nested types, aggregates nor comparisons.

**Fix.** It describes all but the first. `UNDROP` compares the columns that a policy reads with those at the drop, and gives the policy a missing dependency if one was retyped. Its readers then
fail until the owner alters it. (b) is unchanged: a replacement may change any value of a view, and the policy follows it by design.

**Limit.** (a) is missed if the other table was dropped at that time too, or if the preceding version has expired.

The tester then found that a scale also changes the digits of `n / 3` and `avg(n)`. It now counts for every call but those of a short list, such as `*` and `sum`.

**Test.** `StoredDefinitionTest`.

**Open.** `StoredDefinitionTest.policyThatIsRestoredBeforeItsRetypedTableRevealsNoRow` is expected to fail: after `DROP t`, a retype of `u`, `DROP u`, `UNDROP t` and `UNDROP u`, the policy of `t` admits a row that it hid. The case of an expired version has no test.
