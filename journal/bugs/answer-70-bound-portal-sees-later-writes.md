# answer-70: a bound portal sees later writes (open)

**Found by** a model tester of the clients.

**Symptom.** A `DELETE` between Bind and the first Execute empties the cursor, and it can return a row that `ROLLBACK TO` has undone.

**Cause.** `Session.bindPortal` takes no snapshot; the statement is planned at its first Describe or Execute.

**Not fixed,** and it has no test.
