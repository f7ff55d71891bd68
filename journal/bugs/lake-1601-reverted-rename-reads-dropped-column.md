# lake-1601: after a reverted rename, a migrated Iceberg file gave a dropped column

**Found by** a model tester of the fix of [lake-1461](lake-1461-several-former-names.md).

**Symptom.** `label` is dropped, and `code` renamed to `label` and back. A file without field ids returned the values of the dropped column.

**Cause.** The current name always came last.

**Fix.** A name that another field had in a retained schema, beside this one, comes after those that none had.

**Test.** The last step of `IcebergEntriesTest.fileWithSeveralNamesOfAFieldIsReadByTheEarliestOne`, which failed before.
