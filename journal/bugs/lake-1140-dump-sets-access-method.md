# lake-1140: a dump of pg_dump 18 with an external table did not restore

**Found by** a model tester of clients.

**Symptom.** The restore stopped with 0A000 at `ALTER TABLE ... SET ACCESS METHOD parquet`.

**Cause.** An external table is dumped as a partitioned table, for which that version sets the method in a statement of its own.

**Fix.** The statement is accepted for `parquet`, and changes nothing. Hiding the method from `pg_class` would not have helped existing dumps.

**Test.** `DumpTest.restoresExternalTablesWithoutTheirRows` runs the statement, and failed before.
