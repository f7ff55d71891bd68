# load-60: a table that is created from one partition lacks its key

**Found by** a model tester of the operator's tools. `6b86ebf8` has it too.

**Symptom.** `nyala load --create exports/day=2026-01-01` created the table without `day`, and each later day loaded without it. `CREATE TABLE ... FROM FILES` did the same.

**Cause.** Values come from the whole path, but the inference saw only the part below the named directory.

**Fix.** `PartitionPath.extendToTableRoot` adds the `column=value` directories with which the named path ends. One that is further up, as in `job=7/orders`, stays out.
An existing table may still lack such a column: loading `region=north` into a table of that region alone is ordinary use.

**Test.** `LoadExactnessTest.createsTheColumnsOfAPathInsideATree` and `ImportFilesTest.createsATableFromTheFilesOfAllWorkers`; both failed first.

**Cost.** Such a command now creates more columns, and partitions by them.
