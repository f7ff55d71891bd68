# load-31: a run of very long arrays made a stored file unreadable

**Found by** a model that read the limits of the Parquet reader.

**Symptom.** A scan failed with XX001, "the lists in one batch of rows have more than 33,554,432 elements", on a file that Nyala had written.

**Cause.** The reader sizes a batch by the mean length of a row group's lists. The writer limits one value to 14.9 million elements and ends a
row group at 96 MiB, but checks that only after each input batch. Nine arrays of 4 million elements after many short ones so fell into one batch.

**Fix.** A row group of Nyala's with more elements than one batch may have is read one row at a time. That also recovers the files that are
already stored. Other writers' row groups are often that large without any long list, so they keep the limit, which an import checks.

**Test.** `SpecificationTest.readsAnOwnRowGroupWhoseLongArraysAreAdjacent`, which failed before the fix.

**Cost.** Such a row group is scanned more slowly.
