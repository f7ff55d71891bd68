# runtime-8: an ALTER sends metadata for every file to every worker (open)

**Found by** a model tester of scale.

**Symptom.** After `SORT BY`, a type change or `DROP COLUMN`, background commits sent each worker up to twice the bytes that the table's load had.

**Cause.** Compaction rewrites every file in the new order, and `BoundsMaintainer` replaces each file's attributes. Every worker holds all metadata.

**Why it is open.** No fix was attempted. The traffic is paced, and follows from rewriting the files. Avoiding it means that existing files stay unsorted or without
bounds, or that workers fetch manifests on demand, which is a change of design.

**Test.** `OpenStorageBugsTest.aChangeOfTheSortOrderSendsNoDataPerFile`, expected to fail.
