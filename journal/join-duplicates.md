# Duplicate keys in a join's build side

**Problem.** The rows of a key formed a linked list. Threads added a frequent key by compare-and-set on one slot, which was 56% of one profile,
and a many-to-many join spent 84% in following the links, one cache miss at a time.

**Decision.** The first row of a key claims its slot, and is its head. Other rows only read the slot and record their head. If there are any, a counting
sort, partitioned by head, makes their ids contiguous. A fully radix-partitioned build was not built: it would remove the remaining uncontended
compare-and-set per key, but add a pass for unique keys, which are the common case.

One worker with eight threads probed with 8 million rows. The method is that of [aggregation-tables.md](aggregation-tables.md).
The last column is the current code, which copies a key's ids in a plain loop.

| Processor ns per probe row | Linked lists | Contiguous, `System.arraycopy` | Contiguous, loop |
|---|--:|--:|--:|
| 4 million build rows, 80% with one key | 655 | 164 | 157 |
| 4 million with a Zipf key | 165 | 127 | 134 |
| 4 million with unique keys | 164 | 165 | 163 |
| 4.8 million, about 10 per key (elapsed ms) | 1,451 | 707 | 693 |
| 1 million, about 2 per sparse key | 282 | 307 | 276 |
| 40,000, 4 adjacent rows per key | 85 | 99 | 95 |
| 40,000, few duplicates | 12.3 | 13.8 | 13.6 |

**Costs.** Small build sides with duplicates are 11 to 12% slower, probably from the extra pass that loads each match's range. The memory that is
reserved for an index rose from 36 to 48 bytes per row, so a join spills somewhat earlier. An index of unique keys retains 4 bytes per row less.

**Not built:** reordering the payload columns by key, and spreading a frequent probe key over several receivers.
One thread sorts the duplicates of one key, without yielding.
