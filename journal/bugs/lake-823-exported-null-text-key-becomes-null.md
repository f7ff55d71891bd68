# lake-823: the text `NULL` in an exported partition key is read back as NULL

**Found by** a model tester of clients and connectors, at commit 41c27de6.

**Symptom.** A text partition key has the value `'NULL'` or `'null'`, and its other values look like numbers. `nyala load --create` and an external table then infer
`bigint` from its export, and read that text as NULL.

**Cause.** The export escapes the word as `%4EULL`, but `parseAssignments` decodes it before the inference and `parseValue`
test for the word.

**Fix.** Only the unescaped word is NULL, so the escaped one makes the column text, or fails for another type.

**Test.** `ExternalCopyTest#exportedTextKeyIsNotInferredAsNull`.
