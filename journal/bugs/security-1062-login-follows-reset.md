# security-1062: a login granted a role after its mapping was reset

**Found by** a model tester of access control, as a lead from reading the code. It was reproduced only by its test.

**Symptom.** A login that overlapped `RESET external_groups`, or `RESET authentication` of its user, granted the role afterwards. No later login revoked it.

**Cause.** The commit did not verify the snapshot, and a throttled login waits for up to 20 s between the two.

**Fix.** The commit begins with an `AlterRole` without effect for each role of a changed membership, which fails if that role has changed. The login then decides again, up to three times. Release 0.5 applies that change too.

**Cost.** A login that changes memberships repeats its commit after a concurrent change of one of those roles, such as another login of its user.

**Test.** `ExternalUsersTest`. Two of its four cases failed before the fix.
