# runtime-8: an ALTER sent metadata for every file to every worker

**Found by** a model tester of scale.

**Symptom.** After `SORT BY`, a type change or `DROP COLUMN` on a table of 6,000 partitions, background commits sent each worker
0.85 to 2 times the bytes of the table's load within 70 s. The rewrite for `SORT BY` had not ended by then.

| Statement | Cause | Fix |
|---|---|---|
| A type change | The tag of a bound includes its encoding, so all bounds of the column counted as missing, and were fetched again | `PackedBounds` converts the bounds of a narrower type as it reads them. `MixedBounds` covers a manifest with files of several types |
| `DROP COLUMN` | It freed part of the 80 bytes for bounds, and the next clustered column was added to every file. A wider type or another `SORT BY` could shift the choice too | Added bounds replace only guesses. A file is skipped if it has bounds of a dropped or a displaced clustered column, or if it was written under another order |
| `SORT BY` | Each partition had its own write and commit, and a round that had begun ignored `SORT BY ()` | One write sorts up to 250 partitions, within the 8 million rows and 1 GiB of one merge. The order is checked before each. A worker commits at most 500 sorted files a second |

The rule for bounds needs no stored state, so a restart or a new owner of the table does not resume the traffic. A batch that
fails is repeated in halves, since one dropped or damaged partition would otherwise block 249 others. The first version did not split after
53100 or 08006. A model tester of this fix showed that a batch beyond `spill-limit` then failed in every round, where `6b86ebf8` sorted each partition.
`batchThatFailsIsSortedInSmallerParts` failed for both states before that was corrected.

**Tests.** `AlterTrafficTest`, `PackedBoundsTest`, and `SortedTableTest.sortingExistingFilesSendsAboutTwiceTheMetadataOfTheirLoad`.
Without the fix, 7 of 10, 2 of 10 and that test failed. In the last, the rewrite sent 10.8 times the bytes of the load.
`AlterTrafficTest.commitsAtMost500SortedFilesASecond` failed without the pause.

**Original script**, with 121,009 B for the load of the first two variants:

| Variant | Bytes until the cluster was quiet | Versions | Exit status |
|---|--:|--:|--:|
| `retype` | 57 | 1 | 0 |
| `drop-column` | 52 | 1 | 0 |
| `sort-by` | 214,440, or 1.8 times the load | 49 | 1 |

`sort-by` still trips the script, whose limit is half of the load. A rewritten file has a new id, size and checksum, which every worker
needs, so only not sorting, or sorting after the script's 70 s, would pass it. The bound that is now kept is about twice the load.

**Cost.** Files from before a `DROP COLUMN` of a column with bounds get no further bounds until they are rewritten, so a filter on
another column may open more of them. No format or protocol changed. During a rolling upgrade, an earlier release that maintains
a table still sends the old traffic.
