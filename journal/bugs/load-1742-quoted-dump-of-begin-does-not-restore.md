# load-1742: a dump of a function named `begin` succeeded, and did not restore

**Found by** a model tester of the upgrade steps. The fix of [security-700](security-700-function-in-dump-runs-rows.md) had caused it. No release has it.

**Symptom.** The changelog and the error's hint offered `pg_dump --quote-all-identifiers`. That dump's `CREATE FUNCTION "begin"` failed with 42939, so under `ON_ERROR_STOP` no table was restored.

**Cause.** The quoted dump is safe for psql, but the name is refused however it is written. The test only looked at the dump's text.

**Fix.** The dump fails with either option, and the hint says to rename the schema or replace the function.

**Test.** `FunctionDefinitionTest.functionOrSchemaNamedBeginIsRefused` failed before. It used to require the quoted dump.

**Cost.** Such a function must be replaced before any dump.
