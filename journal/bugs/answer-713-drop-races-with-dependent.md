# answer-713: a drop and the creation of its dependent both commit

**Found by** a model tester of earlier leads.

**Symptom.** A view lost its function, or a policy the table of its subquery, and then failed.

**Cause.** The drop looked for dependents in its own snapshot, and neither commit verified anything about the other.

**Fix.** A new definition verifies its functions, and a policy its relations and columns, with existing keys. For the other order, a drop verifies `CALLERS` or `READING_POLICIES` from
feature level 7. `Dependents` computes both, and `FunctionCalls` reads the ids from the analyzer's formats.

**Rejected.** A key over all definitions would fail `DROP FUNCTION` beside any `CREATE VIEW`.

**Cost.** The catalog decodes all policies for each drop of a relation or column, and all views for a drop of a function. Not timed.

**Test.** `StoredDefinitionTest.concurrentChangesDoNotBothCommit`, in both orders.
