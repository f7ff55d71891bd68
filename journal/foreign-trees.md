# Trees of other systems

## Problem

Model testers loaded trees as Hadoop, Hive, Impala, Iceberg and Paimon leave them. Several loads succeeded with wrong rows: 2,900 for an
Iceberg table of 1,000, 6 for 3 after an unfinished copy was renamed, and Hive's `2026-01-01 00:30` as `2025-12-31 23:30`. Harmless empty
parts and `_$folder$` markers failed a whole tree.

## Obsolete files

**A log on another worker.** A worker that lacked the imported path answered before it had checked the path's ancestors. It now checks the
ones that it has.

**Iceberg without its log,** as under `write.data.path`.

| Evidence | Result |
|---|---|
| The footer key `iceberg.schema` | Used, but pyiceberg does not write it |
| Field ids | The first choice. Of 40 public test files, 3 ordinary ones have them, and a fourth from Protocol Buffers |
| Iceberg's pattern of file names | Each writer has a variant of its own |
| Field ids, and a UUID in the file name or Impala as the writer | Chosen. It refuses pyiceberg's files, and none of the public ones. No real file of Impala or Paimon with field ids was tried |
| Paimon's columns `_SEQUENCE_NUMBER` and `_VALUE_KIND`; the file names of Paimon and Hudi | Added after a tester loaded hand-built Paimon files without field ids. Hudi's `_hoodie_` columns are no evidence, since a plain export keeps them. The patterns were not tried on real files |

A copy of only the current files looks the same, so the refusal has an option, `ALL_FILES_CURRENT`. A visible log has none.

**Transactional Hive tables.** Choosing the newest base and the later deltas, as Hive does, needs the list of aborted write ids, which
only the metastore has. A partition that is one base directory loads; any delta, second base or file beside a base is refused. The check
runs on the merged listing, since the directories may be on different workers. `base_20260101` is taken as a date.

**Unfinished copies** count as hidden files. `.part` counts only after a data file's extension, because Dask names finished files `0.part`.

## Hive's time zone

Hive converts a `timestamp` from the JVM's zone to UTC, stores it as `INT96`, and records the zone.

| Option | Result |
|---|---|
| Infer `timestamptz` | An existing `timestamp` column stays wrong, and `at::date` depends on the session |
| Convert whenever the footer has the key | Files imported earlier change their values, against the bounds in their manifests and against their compacted neighbors. In a rolling upgrade the answer depends on the worker |
| Convert in `nyala load`, refuse in `IMPORT FILES` | Petabytes would have to pass through one client |
| The import records the zone in the file's column mapping | Chosen. Earlier files have no record, and keep their answers. Below feature level 6 the import is refused |

The record shares the mapping entry of excluded struct fields, so start messages, cache keys and compaction carry it already.
The statistics and Bloom filters of `INT96` are never used, and a manifest's bounds come from the converted values.

The fixtures were written by `DataWritableWriteSupport` of Hive 3.1.3 and 4.0.1. They refuted a guess: 3.1.3 counts `INT96` days in the
proleptic calendar, and only 4.0.1 in the hybrid one. With `writer.zone.conversion.legacy`, the offsets are those of `java.util.TimeZone`,
7 minutes from the current rules for Los Angeles in 1500.

A cluster of 6e1d1183 imported the Oslo file. Its answer stayed `23:30` with one worker upgraded and with all. The upgraded worker refused a
new import until the level rose; that import then gave `00:30`, also after compaction.

The conversion is one `ZoneRules.getOffset` per value. A filter over 10 million values in one file took a median of 355 and 388 ms with
Europe/Oslo, and 291 and 164 ms with UTC (two series of 7 queries, two workers on 4 cores, load average 40 to 70). Caching the interval between two transitions
was not tried.

## Strings without an annotation

Impala writes `STRING` as plain `BYTE_ARRAY`. Reading the values to decide would make `FROM FILES` read the tree twice, and calling all
binary columns text would fail on real ones. Inference chooses text if the writer is Impala, or if the file has no annotated string and
no footer key and is not DuckDB's, unless a bound is not UTF-8. A binary value that the bounds hide fails the load. Any remaining `bytea` gets a warning.

## Inputs that no evidence tells apart

| One input | The other | Nyala |
|---|---|---|
| `INT96` without a zone key from Impala, which is local time | The same from Spark or an old Hive, which is UTC | Stores the value as it is |
| A Hive file that another program has rewritten as `INT64` | A file that was written with those times | The same |
| Iceberg files without the footer key, renamed without their UUIDs | Ordinary files with field ids | Loads them |
| Hudi files, and [some of Delta Lake](bugs/lake-1484-table-files-without-their-log.md), that were copied without their log and markers, or whose log is on a skipped worker | Spark's plain output | Loads them; a skipped worker gives a warning |
| A Hive partition's only base, from an aborted overwrite | A committed one | Loads it |
| A CSV file that is still being written under its final name | A complete one | Loads it |
| An empty `000001_0` whose copy has not begun | A part without rows | Skips it; `IMPORT NEW FILES` finds it later |
| Strings that a program wrote as Arrow's `binary` | Binary data that is valid UTF-8 | Infers `bytea`, and warns |

A path that names one base directory, one data file without a log above it, or one temporary copy is loaded as asked. An update of the JDK's zone rules changes the converted times that it
concerns, as it does in Hive, so their bounds in the manifest are 26 hours wider.
