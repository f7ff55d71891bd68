# runtime-1841: loads of a struct with tens of thousands of fields fill a small heap (open)

**Found by** a model developer, from the remainder of [runtime-1543](runtime-1543-many-struct-fields-fill-heap.md).

**Symptom.** Each case ran once, with 30 NULL values per statement, on one worker with a heap of 600 MB.

| Work | Fields | Worker |
|---|--:|---|
| 40 concurrent Parquet `COPY`, or 40 `IMPORT FILES` | 18,000 | Serves |
| One of either | 99,000 | Serves |
| 40 of either | 99,000 | Exits with status 3 |
| One `INSERT` at a time, into four tables in turn, without compaction | 99,000 each | Exits at the fifth |
| Compaction of one table | 45,000 and 75,000 | Serves, and merges |

**Cause, from the code.** Outside a scan, the readers of a column (1.7 KB per field) are not charged, nor is a footer once it has been parsed. The case of `INSERT` was not traced. A histogram during it showed 14 type objects per field, and the Thrift objects of two footers.

**Attempts.** None was built. Charging only the readers would leave each waiting statement with its parsed footer. Keeping the permits of `ForeignFooters` until a file has been read would make refreshes wait behind long imports, and a `COPY` hold them while it waits for query permits.

**Test.** `UploadMemoryTest.readersOfAParquetUploadAreCharged` shows the missing charge of `COPY`, not the exit.
