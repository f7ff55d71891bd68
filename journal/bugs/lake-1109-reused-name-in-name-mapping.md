# lake-1109: a migrated Iceberg file gave the values of a dropped column

**Found by** a model tester of clients and connectors, as a lead.

**Symptom.** `code` is dropped, and `fixed_code` renamed to `code`. A file without field ids that has both columns returned the values of the dropped one.

**Cause.** The name mapping then gives both names to one field, and the first matching column of the file was read. The specification does not say which one counts.

**Fix.** A former name precedes the field's current one, since a file with both was written before the rename. Taking the mapping's own order failed: Iceberg's Java library writes the names from a hash set.

[lake-1461](lake-1461-several-former-names.md) orders several former names.

**Cost.** The next refresh replaces the entries of a table whose mapping changes its order.

**Test.** `IcebergEntriesTest.fileWithSeveralNamesOfAFieldIsReadByTheEarliestOne`, which failed before.
