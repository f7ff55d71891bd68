# answer-704: a restored materialized view rounds its values

**Found by** a model tester of derived data.

**Symptom.** A source column was widened between `DROP MATERIALIZED VIEW` and `UNDROP TABLE`. A refresh then stored 0.0049 as 0.00.

**Cause.** `UNDROP` checked that the source columns exist, but not their types.

**Fix.** `UNDROP` and each refresh compare the query's types with the stored ones, and fail with 0A000. `UNDROP` also checks the functions, and its commit verifies the sources.

**Cost.** One more analysis per refresh.

**Test.** `StoredDefinitionTest.changeThatWouldBreakADefinitionIsRefused`.
