# Remembering imported files

`IMPORT NEW FILES` has to know which sources a table has, for as long as the table exists.

| Where | Why not |
|---|---|
| An attribute of the data file | Compaction and `DROP PARTITION` remove it, and the next run would import dropped days again |
| The load labels | Only the last million are kept, for all tables together |
| A table extension | It is sent whole with each change |
| Marker files beside the sources | Not atomic with the commit, and lost with a disk |

Chosen: per table, append-only blobs of 16 bytes per file. A delta carries only the new entries, but carries them inline:
1.6 MB for 100,000 files. The catalog refuses an entry that it already has, which makes two concurrent runs conflict.
A plain import with `MOVE` records nothing, since its sources are gone.

The content is identified by its size and the checksum of its last 16 KiB. A full checksum would read the whole tree on every
run, and modification times differ between the workers' copies. A rewrite that keeps both the size and the end of the footer is not noticed.

The same record makes a stopped worker harmless: its files are simply still new when it returns. A plain import cannot promise
a later run, so it goes on without the worker only on request.

## Revision: the whole checksum, and the imports of earlier releases

The 16 KiB identity was a wrong trade: a corrected value of the same width changes neither the size nor, often, the footer, and
the run then reported nothing. An entry now has the CRC32C of the whole file. To avoid reading the tree on every run, each worker
caches checksums by inode and change time. The modification time was rejected because `cp -p` and `rsync` set it. Creating a hard
link updates the change time, so the run after an import reads that import's files once more.

Earlier releases recorded no import. Matching a source against the table's data files by size and checksum was rejected: after a
compaction or `DROP PARTITION` an old source looks new, and the rows would be duplicated silently. The first epoch after the upgrade
therefore marks every table that has had a file, and `IMPORT NEW FILES` refuses it until the user has recorded the old paths.

The first epoch also separates old file ids from new ones, which closes two more gaps. Old imports did not compare Bloom filters with
the values (their bytes were always covered by the block checksums), so scans ignore those filters. Old imports could link all replicas
to the source, so one member per file copies its replica. Copying on all three would have needed three times the disk space.
