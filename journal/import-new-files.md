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
