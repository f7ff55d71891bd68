# security-924: a restored policy on a function of 0.5 follows its reader's time zone

**Found by** a model tester of the fixes to stored definitions.

**Symptom.** A policy called `f() RETURN at >= '2026-01-01'`. After a dump and restore, or if it was created after the upgrade, `SET TimeZone` showed further rows. Never released.

**Cause.** The fix of answer-702 treated every function without a form as quoted, except for the values that a view had already recorded.

**Fix.** A new view or policy records the literals of such a function, as 0.5 did, except those from the clock. If any view or policy calls it, it is printed with the session's values. The callers
are printed only if they have recorded the same ones.

From level 7 on, only a policy still uses what it records; see [answer-702](answer-702-function-literals-bound-by-caller.md).

**Cost.** Direct calls of the restored function have the dump's time zone.

**Test.** `FormerDefinitionTest`.
