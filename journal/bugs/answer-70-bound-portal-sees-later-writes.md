# answer-70: a bound portal saw later writes

**Found by** a model tester of the clients.

**Symptom.** A `DELETE` between Bind and the first Execute emptied the portal. The reverse held for other statements: after a Describe,
`DELETE ... RETURNING` and `EXECUTE` kept that snapshot, and missed the rows that were committed before their Execute.

**Cause.** A portal was planned at its first Describe or Execute, whatever its statement.

**Fix.** As in PostgreSQL, Bind plans a query, and so takes its snapshot. The work only moves from the next message, which arrives in the same packet.
Any other statement is analyzed again at Execute if a statement has ended, or results have been sent, since its Describe. It fails with 0A000 if its
result columns then differ. Planning a query only once another statement begins would have missed the commits of other sessions.

**Test.** All seven cases of `PortalSnapshotTest` failed before the fix.
