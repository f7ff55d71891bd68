# answer-703: a dump calls the function of a schema's former name

**Found by** a model tester of clients.

**Symptom.** After `ALTER SCHEMA rates RENAME`, restored views and functions called `get_tax` of a new schema `rates`.

**Cause.** The printers kept a qualified call as written. `ViewPrinter` did not verify its last candidate, and `FunctionPrinter` verified nothing.

**Fix.** `FunctionUse` replaces the qualifier. Both printers analyze every text that they return. `pg_depend` lists the functions that a view or policy calls.

**Test.** `StoredDefinitionTest.changeAndRestoreKeepTheRows`.
