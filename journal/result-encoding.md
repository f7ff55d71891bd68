# Encoding a large result

**Problem.** The session's thread decoded the spool, printed every value and framed every row: 2.1 s of a result's 2.3 s.

| Option | Verdict |
|---|---|
| Encode on the query's threads, into the spool | Not built. The formats are known only at `Bind` or `FETCH`, the spool would be several times larger, and the query cache stores batches |
| Print slow columns in parallel | The earlier design. It covered only floats and numerics, and waited for each batch |
| **Encode whole batches ahead, on the common pool** | Chosen. A process-wide semaphore bounds them, so stalled clients make others encode by themselves |

Digits are now printed eight at a time, a double of up to 15 digits is printed as a scaled integer, and short values are copied at a fixed length.

| Elapsed / processor ms | Before | After |
|---|--:|--:|
| 5 million rows of five numbers | 1,892 / 2,008 | 1,301 / 1,675 |
| 2 million rows with text | 1,030 / 1,316 | 830 / 1,182 |

The worker and libpq shared four cores, at a load average of 53, so the parallel part is understated. The changes were not measured apart. DuckDB handed the first result
to Arrow in its own process in 310 ms. `COPY TO` still encodes on one thread, and there is no Arrow output.
