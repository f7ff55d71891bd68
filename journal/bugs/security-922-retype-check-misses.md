# security-922: the check of security-860 misses some changes of type

**Found by** a model tester of the fixes to stored definitions.

**Symptom.** A wider type still changed a policy's rows: (a) while the policy's table was dropped, (b) as the scale of a replaced view, (c) inside `to_json(t)` or `json_agg`, and (d) as `double precision` beside a `numeric` of over 15 digits.

**Cause.** `PolicyTypes` saw neither dropped tables, nested types, aggregates nor comparisons.

**Fix.** It describes all but the first. `UNDROP` compares the columns that a policy reads with those at the drop, and gives the policy a missing dependency if one was retyped. Its readers then
fail until the owner alters it. (b) is unchanged: a replacement may change any value of a view, and the policy follows it by design.

The tester then found that a scale also changes the digits of `n / 3` and `avg(n)`. It now counts for every call but those of a short list, such as `*` and `sum`.

**Test.** `StoredDefinitionTest`.

**The rest of (a).** Three sequences still revealed a row: the other table was dropped at the `UNDROP`, or at the `DROP`, of the policy's table; or a column was retyped while the restored policy awaited a third table, and so could not be analyzed.
`TableHistory.findColumns` now gives the columns of a table at a version whether or not it was dropped, and a retype gives such a waiting policy a missing dependency. Refusing that retype would let one owner's broken policy block another owner's table.
The version before a drop cannot have expired while the drop can be undone, since `UndoLog.expireBefore` removes both together.

`StoredDefinitionTest.policyThatIsRestoredBeforeItsRetypedTableRevealsNoRow` has four such cases, which failed before the fix, and three harmless changes. **Cost.** The owner must alter a policy after a harmless retype too, unless it only lengthened an integer or text.
