# Distinct keys as bitmaps

**Problem.** `active_customers` counts distinct ids per service level, and was the most expensive freight template. Its frozen tables sent 5.2 of 8.9 million rows, and the final step partitioned and hashed them again.

| Option | Verdict |
|---|---|
| A plan that groups by `id >> 6` with `bit_or` | Not built. A word takes 8 bytes on the network for about two keys |
| One bitmap over the packed range of all keys | Not built. A key outside the range would rebuild it |
| **Pages of 4,096 bits, numbered by an ordinary group table** | Serves any range, NULLs and text in the other keys, in the partial and the final step |

A grouping without calls converts its table at 24,576 groups, if they share pages three to one. The bitmap then removes every duplicate, and emits ascending values, which the exchange stores as differences. The bytes sent were not measured.

With the method of [batch-reuse.md](batch-reuse.md), and together with its changes:

| Distinct count | ms, before / after |
|---|--:|
| `active_customers` | 793 / 502 |
| 2 million uniform values in 19 million rows | 1,024 / 399 |
| Unique ascending ids | 591 / 531 |
| Sparse pairs, which are not converted | 482 / 492 |

Testing bits in a separate pass before setting them, together with a branch-free output loop, gained nothing: 0.99 of the time. We assume that cache misses in the 3.7 MB of pages bound it.

**Memory.** One sparse key can add a page of 512 bytes. A sparse bitmap is therefore flushed at 8 MiB, and none is used below a limit of 4 MiB per instance.
The first version merged the tables of all threads into one bitmap without a limit, even if they had chosen different columns. Such tables are now partitioned.
