# runtime-24: a catalog query over tables of nested structs filled the heap

**Found by** a model tester of the catalog. `6b86ebf8` has it too.

**Symptom.** With 61 tables of 200 deeply nested struct columns, `SELECT count(*) FROM information_schema.columns` filled a heap of 500 MB, and the
worker stopped accepting connections.

**Cause.** Decoded definitions are soft references, but a scan of a system table collected a whole batch of source objects before it computed their
values. Each object refers to all columns of its table, so the batch kept them alive.

**Fix.** `SystemTable` computes the values of each object at once, and collects only those.

**Test.** `SystemTableTest` checks that order, and failed before the fix. A test with 100 such tables on a heap of 256 MiB failed with 53200 before the
fix and passed after it, but took over two minutes at a load average of up to 160, and was not kept.

**Original script.** It exits with 0, with 52 MB of heap in use. At a load average of 166 its query still did not answer within the script's 20 s.

**Cost.** One array per row of a system table.
