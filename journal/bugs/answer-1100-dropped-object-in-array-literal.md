# answer-1100: a `regclass[]` or `regnamespace` literal silently named a dropped object

**Found by** a model developer who followed a lead of an earlier model tester.

**Symptom.** After `DROP TABLE a; CREATE TABLE a`, a view with `oid = ANY ('{a,b}'::regclass[])` counted one table instead of two, and its definition showed the former OID.

**Cause.** The fix of [answer-926](answer-926-regclass-of-dropped-table.md) checked only a scalar `regclass`.

**Fix.** It checks each element, and schemas too, with 3F000. An OID that the literal spells as a number is exempt.

**Test.** Two cases of `StoredDefinitionTest.changeThatWouldBreakADefinitionIsRefused`, which failed before. `literalsOfExistingObjectsAndOfNumbersAreNotRefused` has the valid inputs.
