# security-700: a restored dump runs the rows of a table as SQL

**Found by** a model tester of access control.

**Symptom.** An ordinary role created a function with a parameter named `begin`, and a row with `end; ALTER ROLE ... SUPERUSER`. `pg_dump | psql` made it a superuser.

**Cause.** psql counts `BEGIN` and `END` outside parentheses in `CREATE FUNCTION`, and joins all lines while one is open. The body was printed as `RETURN begin + 7`.

**Fix.** A `RETURN` body is printed in parentheses, and any other as a string. The only other names outside parentheses are those of the function and its schema, which `pg_dump` prints
itself. So `CREATE FUNCTION` refuses `begin` for both with 42939. For a stored function, or after a schema's rename, the dump fails, since [load-1742](load-1742-quoted-dump-of-begin-does-not-restore.md) also with quoted identifiers.

**Cost.** Those two names. A dump that 0.5 wrote stays dangerous.

**Test.** `FunctionDefinitionTest.restoreRunsNoRowAsAStatement`, `functionOrSchemaNamedBeginIsRefused` and `listedStatementsCreateEqualFunctions`.
