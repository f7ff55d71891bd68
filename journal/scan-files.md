# Scan files

**Problem.** Plans, the scheduler, start messages and scans all passed `DataFile`, the manifest entry. Deletion vectors, external files and row ranges
of a file each need a different entry there. `DataFile.rowCount` meant both the stored rows and the rows of the table, and the encoding
in start messages was positional, so it could not gain a field.

| Option | Outcome |
|---|---|
| Optional fields or attributes on `DataFile` | Rejected. Code that ignores a new field still compiles, and would return deleted rows |
| A `ScanFile` record that wraps each `DataFile` | Rejected. One more object for each planned file |
| A protobuf message per file | Rejected earlier: too slow for 10,000 files in cold code |
| A sealed interface that `DataFile` implements | Chosen. It allocates nothing, and a new variant breaks exactly the switches that must handle it |

None of these was timed. The switches are in `ScanFileCodec`, `FileListCodec`, `CacheKeyBuilder`, `ReplicaSets`, `ReplicaChooser` and `ScanSplit`.
`ScanFileCodec` writes a tag before each file from feature level 6 on.

| Row count | Used for |
|---|---|
| Physical | Pieces of a scan, row indexes, scan and admission costs |
| Live | `count(*)` from metadata, the files that a `LIMIT` needs, Top-N thresholds, row estimates, `system.files`, the checks of rewritten files |

`TopThreshold` treats a file's bounds as exact only if both counts are equal.

Row ranges became [`FilePart`](file-parts.md). Compaction reads through `MergedRows`, which takes `DataFile`s.
