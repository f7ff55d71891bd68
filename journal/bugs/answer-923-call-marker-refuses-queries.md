# answer-923: the fix of answer-706 refuses queries and stored views

**Found by** a model tester of the fixes to stored definitions.

**Symptom.** `SELECT a + 1 ... GROUP BY ROLLUP (inc(a))` and `SELECT first(a, b) ... GROUP BY a` failed with 42803, and `named_struct(f(), a)` under `ROLLUP` with 22023. Views of 0.5 with them failed, and so did every dump. Never released.

**Cause.** The marker made a call differ from its body everywhere, and hid a constant.

**Fix.** A marker that matches no key is removed. An expression that has no other value in a group may match the body of a key. A constant body gets one only if a key calls that function; without that exception, `GROUPING SETS (two(), other_two())` had one key.

[answer-950](answer-950-call-marker-refuses-distinct.md) has the remaining cases.

**Test.** `statement/functions.slt`.
