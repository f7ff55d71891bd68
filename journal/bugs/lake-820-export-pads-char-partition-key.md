# lake-820: an export pads a `char(n)` partition key, but no other `char(n)` column

**Found by** a model tester of clients and connectors, at commit 41c27de6.

**Symptom.** `nyala export` of a table that is partitioned by a `char(n)` column writes shorter values with their padding, as in `carrier=UPS%20`, while the same values
in a file have none. Readers take both as text, so `carrier = 'UPS'` and joins with other exports miss those rows, in DuckDB, in an external table and after `nyala load
--create`.

**Cause.** `SourceTable.formatKeyText` uses `concat`, which keeps trailing spaces for the sake of `bpchar` without a length. For `char(n)` it adds
the padding. Its text becomes the directory's name.

**Fix.** A directory's name omits the padding. Keys of type `real` and `bytea` had the same kind of defect, since readers infer a decimal and text from their names, so they are stored in the files.

**Test.** `ExternalCopyTest#charPartitionKeyIsExportedLikeOtherCharColumns`.
