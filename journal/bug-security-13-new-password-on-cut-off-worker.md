# security-13: a cut-off worker calls a new password wrong (open)

**Found by** a model tester of the promises, once, in the record of a partition.

**Symptom.** A password was changed while one worker was cut off. A login with it on that worker failed with 28P01, where the manual promises 57P03. It succeeded after the partition.

**Cause.** `Authenticator` checks the password against the worker's own metadata, and refuses with 57P03 only after a match.

**Not attempted.**

**Test.** `MetadataVisibilityTest.cutOffWorkerDoesNotCallANewPasswordWrong`, which is expected to fail.
