# security-712: run time revealed the bounds of hidden rows (fixed)

**Found by** a model reviewer, from [security-470](security-470-unreadable-file-reveals-bounds.md) and [the design of pruning below a barrier](../barrier-pruning.md).

**Symptom.** The conditions of a view's reader skipped files, row groups and pages by bounds that hidden rows may set. A statement was faster once a guess passed such a bound.

**Fix.** `RestrictBarrierPruning` lets conditions, join keys and top-N bounds pass a barrier only if every row of every file that its scans read contributes to the view. It is an optimizer rule, not a part of
`ViewBarriers`, because a reader can disable the rules that exclude the hidden partitions. Any other barrier passes only conditions on partition keys that the role may read in the whole table, and runs as a `Limit`, which no runtime filter passes.

The same mistake was in three more paths:

| Path | Now |
|---|---|
| An index also covers hidden partitions, and a lookup is slower if it finds its key there | `RestrictHiddenScans` turns the table's indexes off for the statement |
| The search for a new primary key, by a role that cannot read all keys | It scans all keys of the partitions that the statement writes. An upsert skips partitions only through a key query, which `DO NOTHING` and small tables do not get |
| A load label's digest of a source scan ran without a barrier. Below a join it covered the hidden rows that the reader's conditions selected, so 42710 for a repetition showed whether a new hidden row matched | The reader's conditions apply above a barrier, and not at all if the scan emits hidden rows |

**Rejected.** Pruning by every partition key, as in 0.4: a reader could bisect the names of hidden partitions. Widening a condition on a date key to 32 days would keep "the last week" cheap, but shows which of those periods have hidden rows.

A later [review](../barrier-pruning.md#what-a-reader-may-know) added pruning by a key that a granted view shows in every row, which is the remedy under a policy.

**The channel.** An ordinary role timed two guesses in random order, on the table of [docs/row-security.md](../../docs/row-security.md#speed). Each cell has the two medians in ms, and how often the first was slower.

| Guesses | Before | After |
|---|---|---|
| `amount > 8999` and `> 9000`, the hidden maximum, in files with both kinds of rows | 35.6, 13.7; 38 of 40 | 35.3, 41.2; 20 of 40 |
| The same, with the hidden rows in partitions of their own | 5.3, 6.3; 20 of 40 | 3.4, 3.3; 18 of 40 |
| An indexed key that only a hidden partition has, and an absent one | 3.80, 3.68; 1,612 of 3,000 | 2.92, 2.90; 1,493 of 3,000 |
| A join key at the hidden maximum and above it | 39.3, 35.1; 19 of 40 | 36.8, 39.4; 19 of 40 |
| A new primary key below and above the largest | 8.4, 8.9; 140 of 300 | 24.6, 23.7; 159 of 300 |

The first version of the fix kept the indexes, and the third row then had 1,702 of 3,000. These samples did not show the last two channels before the fix either.

**Cost.** On 4 million rows, as the reader, before and after. The load average was 50 to 70.

| Statement | Policy on a partition key | Policy on another column | Policy with a subquery |
|---|--:|--:|--:|
| Lookup by the sort key | 2.2, 3.3 | 3.7, 35.9 | 4.3, 34.4 |
| Lookup by an indexed column | 3.1, 4.3 | 3.8, 36.9 | 5.7, 38.9 |
| Top 10 | 7.3, 9.0 | 9.0, 69.9 | 12.9, 72.9 |
| Top 10 of one day | 4.5, 4.0 | 5.6, 34.5 | 7.0, 35.7 |

The last two columns grow with the table, and so does an `INSERT` of one key by a role without `SELECT`: 7.9 ms before, 25.2 after. A role's queries of `system.query_history` scan all its days. Such lookups now count as whole scans for `max_scanned_bytes`.
A labelled statement over a view or policy with a join is no repetition once any row of the view's tables that its scans emit has changed, nor if 0.5 recorded its label with a condition of the reader. It fails with 42710.

**Left.** The time still depends on the number of hidden rows, and for a keyed write on the size of its partitions.

**Tests.** `AccessPathTest.workOfAStatementDoesNotDependOnTheBoundsOfHiddenRows` was the `@KnownBug` test. `SecurityBarrierTest` and `ViewSecurityTest` again require that a condition on an ordinary column does not reach the scan,
and now also one on a hidden partition key. `RowPolicyTest.keyCheckRevealsNoBoundOfHiddenKeys` and `LabelSourceTest.repetitionDoesNotShowWhetherAHiddenRowMatches` cover the other paths.
The changed cases of the last three classes failed on the code before the fix. Those of `SecurityBarrierTest` use the new types, and never ran without it.
`AccessPathTest.upsertUnderAPolicySearchesOnlyItsPartitions` shows that the check of a policy no longer prevents a key query.
Tests that expect pruning now grant the partition key, or use a policy on it: five of `ViewSecurityTest`, two of `RowPolicyTest` and one of `JoinRollupTest`.
