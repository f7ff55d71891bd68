# load-63: a Hive transactional tree loads duplicates

**Found by** a model tester of the clients.

**Symptom.** A tree with a base and its obsolete deltas, written with pyarrow, gave 8 rows instead of 4.

**Cause.** `TableFormats` did not know that layout.

**Fix.** Such a tree is refused unless each partition is one base directory; see [foreign-trees.md](../foreign-trees.md).

**Test.** `ForeignTreeTest.refusesATransactionalHiveTableUnlessEachPartitionIsOneBase`.
