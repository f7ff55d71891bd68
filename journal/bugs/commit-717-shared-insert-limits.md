# commit-717: shared inserts and the system logs ran under the limits of `admin`

**Found by** a model tester of overload; the model reviewer of root causes added the logs.

**Symptom.** While `admin` used the only slot of its resource group, concurrent inserts of every other role waited, and the audit log was not loaded.

**Cause.** Internal sessions had the role `admin`, and a query's limits are resolved from its role.

**Fix.** A batch has the login role of its members, as shared upserts did already. The queries of a maintenance transaction, which loads the logs or refreshes an external table, belong to no role and have no group.

**Test.** `StreamingAppendTest.limitsOfTheAdministratorDelayNeitherBatchesNorTheAuditLog`. It failed at the audit log before that part of the fix. The part for batches was in place by then, and only the tester's script was seen to fail without it.

**Cost.** Inserts of different roles no longer share a commit.
