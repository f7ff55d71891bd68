# lake-1484: a table's files without its log load as a plain tree (open)

**Found by** model testers of the loader. [foreign-trees.md](../foreign-trees.md) has the evidence that is used, and lists the inputs without any.

**Symptom.** The data files of a Delta Lake table, copied without `_delta_log`, load with the rows that the table had deleted or replaced.

**Why no fix exists.** Delta Lake records a removal in its log, and never changes the removed file. So two histories leave the same two files: an append and then an overwrite, and two appends.
Their right results are one row and two. With the log left out, the loader's input is equal, whatever it could learn about the writer from names or footers. It could only refuse both, and these files
have the names of Spark's plain output, which is the most common input.

**Test.** `ForeignTreeTest.omitsTheRemovedFilesOfADeltaTableWithoutItsLog`, an expected failure. Its files are written by Nyala under Spark's names; no real Delta Lake table was used.
