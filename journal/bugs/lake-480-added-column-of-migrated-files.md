# A column that was added to a migrated Iceberg table was NULL

Files that `add_files` has registered have no field ids, and may have columns that the table lacks. After `ADD COLUMN` of such a name, Spark and a new external table read its values, but a refreshed one returned NULL:
the refresh assumed that a file cannot have a field that is newer than it. It now maps every file again if the name mapping has the new field.

A field that the mapping omits failed the scan, where the specification says NULL. `IcebergTest.addedColumnOfMigratedFilesFollowsTheNameMapping` failed before the fix.
