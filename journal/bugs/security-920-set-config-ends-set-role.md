# security-920: `set_config` could end `SET ROLE`

**Found by** a model tester of the fixes of access control. It was a regression of [security-706](security-706-session-authorization-keeps-role.md), and was never released.

**Symptom.** A view that called `set_config('session_authorization', NULL, false)` returned a superuser who had run `SET ROLE` to its own role.

**Cause.** The reset of that setting now changes `role`, and only `role` itself was closed to functions.

**Fix.** Both can be changed by `SET` only. That costs nothing.

**Test.** `AccessPathTest.functionCannotEndSetRole`.
