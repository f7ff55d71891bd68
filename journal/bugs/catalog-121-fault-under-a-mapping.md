# catalog-121: a read error under mapped metadata escaped its handler

**Found by** a model that reviewed the fix of [catalog-2](catalog-2-mapped-metadata.md).

**Symptom.** Once `BlobFile.copyBytes` was compiled, the `InternalError` for a truncated file arrived in a later method. The file was not marked as corrupt, and an uncaught error halts the node.

**Cause.** HotSpot delivers that error asynchronously. No handler can be sure to get it.

**Fix.** Metadata is read with system calls. It was the only mapping in the product, and every reader already got a verified copy.

| Option | Why not |
|---|---|
| Force the delivery inside the handler, by a native call | No specification promises it |
| Positional reads of a `FileChannel` | The interrupt of one reader closes the channel for all, and a deleted pack cannot be opened again |

A `RandomAccessFile` ignores interrupts, and the collector closes it, as it did the mapping. Readers of one pack take turns, 64 KiB at a time.

**Cost.** Processor time to copy and verify one cached blob, in one thread, last of six passes over 110 MB, at a load average of 48 on 32 cores:

| Blob | Mapped | Read |
|---|---|---|
| 1 kB | 0.3 µs | 2.2 µs |
| 32 KiB | 4.6 µs | 8.2 µs |
| 112 kB, a full manifest with bounds | 16 µs | 26 µs |

Planning pays that only at the first use of a blob, since the copy is shared and decoded manifests are cached: 0.5 ms once for all 49 manifests of a table with 100,000 files (computed). Each pack now takes a file descriptor.

**Test.** `StoredBlobsTest.readErrorInCompiledCodeMarksTheFile` failed before the fix, and so did the older test of a truncated pack when it ran afterwards.
