# JSON on bytes, and a survey of slow functions

**Problem.** Extracting two fields took 19 to 46 times DuckDB's time. Every operator built a `String` and a Jackson parser per row, all threads
shared Jackson's one queue of buffers, and the cast to `jsonb` parsed each level of nesting again.

| Option | Verdict |
|---|---|
| A pool of buffers per thread | Removes the contention, and leaves the cost of one thread: 4 to 15 times DuckDB's. Kept for the few uses of Jackson that remain |
| Jackson's parser on bytes | Not built. It guesses the encoding and skips a byte order mark, which PostgreSQL refuses, and it still needs an object per row |
| A binary `jsonb` with offsets | Not built. Lookups would not scan, but it is a new stored format, and other engines could not read the files |
| **A validator, and a cursor that trusts validated bytes** | Chosen. Strings are skipped eight bytes at a time |

Processor ns per row, including the scan: 1 million documents of about 100 bytes, one worker, the best of up to five runs, at a load average of about 20.

| | `6e1d1183`, 1 / 8 threads | On bytes | DuckDB, 1 thread |
|---|---|---|---|
| Cast to `json`, two paths | 3,181 / 22,089 | 592 / 707 | 631 to 823 |
| Cast to `jsonb`, two paths | 7,568 / 39,900 | 1,028 / 1,348 | 505, without normalizing |
| Stored `jsonb`, two paths | 2,479 / 19,661 | 446 / 517 | 416 to 668 |

With member lists from the new cursor, `@>` took 883 ns and `?` 817; on bytes they take 301 and 169, against DuckDB's 279 and 254.
The profile is now flat, with 22% in the search for the end of a string. Each path still makes its own pass; one pass for all paths of a document is not built.

**The survey.** 73 expressions ran the same way, on one thread and on eight. Eight threads cost up to twice as much per row for nearly all of them,
on this busy machine. Only `gen_random_uuid` stood out, with 292 and 1,217 ns: all threads took the lock of one `SecureRandom` per row. One draw per batch gives 203 and 268.
`to_json` of a timestamp compiled two regular expressions per row: 1,033 ns, now 188.

Still above 2.5 times DuckDB's time:

| Functions | Ratio | Cause, by reading |
|---|---|---|
| `ln`, `sqrt`, `power`, `/` and `width_bucket` of `numeric`; `round(x::numeric, 2)` | 2.6 to 21 | DuckDB computes them in doubles, and PostgreSQL's results need exact digits |
| `array_remove`, `array_position`, slices, `\|\|`, and arrays as text or JSON | 2.8 to 6 | Boxed elements |
| `initcap`, `encode`, `json_build_object`, `gen_random_uuid`, `width_bucket` of doubles | 2.9 to 6 | A boxed value per row. DuckDB lacks the first and the last, and ran simpler expressions |

**Checks.** `FunctionDifferentialTest.randomJsonDocumentsMatch` compares random and corrupted documents with PostgreSQL; 20,000 and 10,000 of them matched once.
One difference is older than this change: for an empty path PostgreSQL keeps the white space before a number. With twice the samples, the test of
casts also showed that PostgreSQL reads `'100%_'` as an interval, which Nyala refuses.

**Later: kernels for the boxed functions.** Processor ms for 1.2 million rows, including the scan, and for arrays a `string_to_array` that takes about 330 ms.
The runs before had a load average of 67, and those after of 18, when the unchanged array-to-text cast took the same time.

| | Before | After | DuckDB |
|---|--:|--:|--:|
| `array_remove` | 1,500 | 423 | 403 |
| `array_position` | 1,295 | 371 | 305 |
| Slice | 942 | 274 | 429 |
| `\|\|` of arrays | 1,254 | 519 | 505 |
| `to_json` of an array | 1,642 | 506 | 499 |
| `json_build_object` | 1,108 | 176 | 132 |
| `initcap`, beside DuckDB's `upper` | 984 | 346 | 247 |

Afterwards, an array as text went from 2,052 to 476 ms (DuckDB 552), and `round` of a double cast to `numeric` from 1,184 to 307 (286), as the least of six runs.
Still above 2.5 times: the other exact `numeric` functions (up to 9.2). `gen_random_uuid` was not measured again.
