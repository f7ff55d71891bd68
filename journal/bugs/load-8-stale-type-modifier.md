# load-8: pgjdbc rounded a widened numeric

**Found by** a model tester of the clients.

**Symptom.** A prepared statement returned 1.23 for 1.2345 after `numeric(8,2)` had become `numeric(12,4)`.

**Cause.** The check for changed result columns compared names and type OIDs, but not type modifiers.

**Fix.** It compares the modifiers too, so the driver gets 0A000 and prepares the statement again.

**Test.** `JdbcTest.aPreparedStatementFollowsAWidenedNumeric` failed before the fix. Its first version passed without the fix,
because it ran the ALTER on the same connection.
The original script passes.

**Cost.** As in PostgreSQL, a widened `varchar` or `numeric` invalidates prepared statements.

**Regression.** A model tester of this fix found that `price * $1` and `round(price, $1)` failed with 0A000 without any ALTER: the
modifier of such a column follows the value of the parameter. A prepared statement with parameters now reports no modifier for its
computed columns, as PostgreSQL does for most, so a driver cannot keep a wrong one.
`JdbcTest.theValueOfAParameterMayChangeTheScaleOfAResult` covers it.

**Parameters.** The same tester saw a prepared `INSERT` round a struct field to its former type. A statement with an inferred
nested parameter is now described again at each Bind, and fails with 0A000 if the types have changed.
`NestedFilesTest.aPreparedInsertFollowsAWidenedField` failed before that. The cost is two more analyses per execution of such a
statement. SQL `EXECUTE` keeps the types of its `PREPARE`.
