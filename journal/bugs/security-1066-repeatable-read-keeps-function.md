# security-1066: `REPEATABLE READ` missed the loss of a function

**Found by** a model tester of access control.

**Symptom.** A transaction whose role had lost the ownership of a function went on until its commit, although the next statement should fail with 40001.

**Cause.** `Revocations` compared only schemas and relations.

**Fix.** It also compares the objects of schemas.

**Cost.** One comparison per function.

**Test.** `AccessPathTest.repeatableReadAppliesTheLossOfAFunction`, which failed before the fix.
