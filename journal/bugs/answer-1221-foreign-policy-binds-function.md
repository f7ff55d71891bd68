# answer-1221: another role's policy changed a view at the upgrade

**Found by** a model tester of the fix of [answer-702](answer-702-function-literals-bound-by-caller.md). Never released.

**Symptom.** A policy on any role's own table decided the time zone of a function of 0.5, so a filtered view of the function's owner showed 58 rows instead of 49.

**Cause.** Policies came first among the callers, whoever owned them.

**Fix.** The callers of the function's owner and of superusers come first. Among those, views precede policies, which keep their own values anyway.

**Test.** `FormerDefinitionTest.olderCallersOfAnotherRoleChangeNoViewOfTheOwner`, which failed before. `upgradeMovesTheBoundOfNoPolicy` now expects the value of the view.
