# Verifying what a scan reads

**Problem.** A changed, truncated or corrupt replica must never give other rows. The metadata has one CRC32C per file, and
a scan often reads a few percent of a file.

| Option | Why not, or its cost |
|---|---|
| Check the size, and the CRC of each page | Misses damage in page headers and in the footer, whose statistics then hide rows. Misses a swap with another valid file of the same size. Imported files often have no page CRCs |
| Verify the whole file on each open | Reads 16 columns to return one |
| Verify once, then trust the modification time | Misses bit rot, and costs a full read of each large file after every restart |
| **A CRC32C per 8 KiB block, derived while the whole file matches its checksum** | 4 bytes of cache per 8 KiB; each read is rounded out to blocks |

The first three were rejected by reasoning, not built. With the last, the `pread`, the copy and the CRC together were 4% of
the workers' CPU in a profile of TPC-H at scale factor 10.

Block checksums of files from 1 MiB are saved beside them. That file names the size and checksum that it belongs to, and has
its own CRC, so it needs no fsync: if it is wrong it is computed again. Files up to 48 KiB skip all this and are read with one
system call and checked whole. Opening a 33 KB file and decoding 4 columns of 1,000 rows takes 16 µs with a cached footer and
29 µs without (thread CPU time, loaded machine).

**Statistics of foreign files.** Checksums prove that bytes are unchanged, not that their writer was right. Instead of a list
of writers with known bugs, an import reads each file once and compares every value with its chunk's and page's bounds. It
has to read the bytes for the checksum anyway, and the same pass checks constraints and gives the optimizer distinct counts.
Float maxima are never used, because Parquet's bounds leave out NaN and SQL sorts it above every number.
