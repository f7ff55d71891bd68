# answer-928: CREATE POLICY and DROP ROLE both commit

**Found by** a model tester of the fixes to stored definitions.

**Symptom.** The policy named a dropped role, and its dump had an empty `TO`.

**Cause.** Neither commit verified the other's object.

**Fix.** A policy verifies the names of its roles, and `DROP ROLE` the key `READING_POLICIES`, which for a role lists the policies that name it.

**Test.** `StoredDefinitionTest.concurrentChangesDoNotBothCommit`.
