# Frequent keys of a shuffled join

**Problem.** A hash exchange sends all rows of one key to one worker. A placeholder such as 0 or NULL can be most of a table, and then more workers do not help.

| Option | Verdict |
|---|---|
| A salt column on every key | Not built. It multiplies the whole other input |
| A union of a broadcast join for the frequent keys and a shuffled join for the rest | Not built. It reads or materializes both inputs twice |
| A hash of all columns for the frequent rows | Not built. It is deterministic, but rows that have only the key column still reach one worker |
| Round robin for the frequent rows, and copies of their matches | Built: `spread_frequent_keys` |

The keys come from the [samples that revise a plan](adaptive-joins.md), so they reflect the query's filters and need no stored statistics.

**Cost.** Round robin depends on the order of a sender's rows. Each receiver chooses between a scan and its backup by itself, so two receivers could take the same
row from different attempts. Backup scans therefore do not replace such a sender, and a slow worker delays the query.

**Measurement.** `hot_probe_key` of [the market suite](market-suite.md) joins 24 million rows on four workers. It took 2,627 ms of processor time with the rule, samples
included, and 2,646 ms without, as the least of four runs. The workers shared four cores, so this shows the absence of overhead. The gain on separate machines is not measured.

**Not done.** Full, semi, anti and as-of joins, windows, and any run on more than four workers.
