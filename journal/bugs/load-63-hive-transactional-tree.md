# load-63: a Hive transactional tree loads duplicates (open)

**Found by** a model tester of the clients.

**Symptom.** A tree with a base and its obsolete deltas, written with pyarrow, gave 8 rows instead of 4.

**Cause.** `TableFormats` does not know that layout.

**Not fixed,** and it has no test.
