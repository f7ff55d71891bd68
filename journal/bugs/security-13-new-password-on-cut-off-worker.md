# security-13: a cut-off worker calls a new password wrong

**Found by** a model tester of the promises, once, in the record of a partition.

**Symptom.** A password was changed while one worker was cut off. A login with it on that worker failed with 28P01, where the manual promises 57P03. It succeeded after the partition.

**Cause.** `Authenticator` checks the password against the worker's own metadata, and refuses with 57P03 only after a match.

**Fix.** After a mismatch, it reads the verifier again from a fenced snapshot. The error is 28P01 only if that succeeds and the verifier is unchanged, and otherwise 57P03.
Unknown names and superusers take the same path, so the error does not show whether a role exists. Witnesses suffice for the fence, so neither service is needed.

**Tests.** `MetadataVisibilityTest.cutOffWorkerDoesNotCallANewPasswordWrong`, which failed before, and `LoginTest.newPasswordCheckedAgainstAStaleVerifierGetsARetryableError`.

**Cost.** A failed login takes one more fence round, and up to 12 s on a cut-off worker. It still counts for the login throttle, since a superuser's password can be guessed there,
so many concurrent attempts can get 28000.
