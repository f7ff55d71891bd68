# lake-823: the text `NULL` in an exported partition key is read back as NULL (open)

**Found by** a model tester of clients and connectors, at commit 41c27de6.

**Symptom.** A text partition key has the value `'NULL'` or `'null'`, and its other values look like numbers. `nyala load --create` and an external table then infer
`bigint` from its export, and read that text as NULL.

**Cause.** The export escapes the word as `%4EULL` (`PartitionPath.java:84`), but `parseAssignments` decodes it (line 48) before the inference and `parseValue` (line 131)
test for the word.

**Proposed fix, not built.** Treat only the unescaped word as NULL, so that the escaped one makes the column text.

**Test.** `KnownExportBugsTest#exportedTextKeyIsNotInferredAsNull`.
