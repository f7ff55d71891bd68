# lake-1881: a refresh with a wide equality key filled the heap

**Found by** a model tester of the fix of lake-1720, which had caused it. No release has it.

**Symptom.** A worker with 600 MB exited in the first refresh of 40,000 files with one equality delete of 40 columns.

**Cause.** Iceberg's planner kept the metrics of all key columns in its queue of 30,000 entries.

**Fix.** Only the first four key columns are compared.

**Test.** `EqualityDeleteIndexTest` failed before. It checks the number of columns, not the heap.

**Cost.** A file that only a later key column would exclude is read.
