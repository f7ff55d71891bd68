# Merging bitmaps of distinct keys had no memory limit

Two instances of one `DISTINCT` could choose different columns for their bitmaps. The merge then added a page of 512 bytes per key, which could not spill. No release had this.

`Aggregation` now partitions a table that might take the bitmap beyond an eighth of the query's memory limit. `AggregationTest.boundsTheMemoryOfBitmapsOfDifferentColumns` covers it.
