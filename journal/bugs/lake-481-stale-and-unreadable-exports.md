# Iceberg exports were stale or unreadable

| Case | Effect | Fix |
|---|---|---|
| A recreated or restored cluster issues the same table and file ids. If the sizes and row counts were equal too, the partition was skipped | Old rows | The key includes the new `system.files.checksum`, which needs view dialect 4 |
| A crash between the metadata file and `version-hint.text`. The next export found no change, and left the hint | pyiceberg, which trusts the hint, keeps reading old rows | Every export writes the hint |
| `integer` promoted to `bigint` | pyiceberg 0.11.1 failed on any filter of the column, since it cannot decode four-byte bounds | The kept files get new manifest entries |
| A `time` column | Spark refused the whole table, and pyiceberg read 24:00 as 00:00 | It is a string |

Each has a test in `IcebergExportTest` that failed before the fix.
