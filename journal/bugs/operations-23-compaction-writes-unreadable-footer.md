# operations-23 and operations-24: compaction wrote a file that no scan could open, and filled small heaps

**Found by** a model tester of the operator's tools.

**Symptom.** After 5,550 struct fields with long names had been added, a merged file had a footer of 75 MB. Every scan failed with XX001, and the
sources were deleted later (operations-23). On a 400 MiB heap, a merge of 7 MB of arrays ran out of memory in every round (operations-24).

**Cause.** The footer repeats each column's path per row group, and no writer knew the readers' limit of 64 MiB. A row group ended at an estimate
of 9 bytes per entry, while a nested entry takes up to 24 on the heap.

**Fix.** `PendingFile`, through which every data file is written, refuses such a footer with 54000, and counts as full at a quarter of the limit.
Statements then start another file, and compaction merges only the files that it has read so far. A merge that exceeds a limit is not planned again
until the worker restarts. A row group also ends when its pages retain a tenth of the heap.

**Test.** `CompactorTest.neverCommitsAFileWhoseFooterNoScanAccepts`. Only the tester's script covers the heap, which a test cannot set per merge.

**Original script.** Its ten files stay unmerged and readable: "the rows of one file fill the footer". It waits for a merge, and so ends in a timeout of its
set-up. The test failed before the fix, with "the footer exceeds 64 MiB".

**Cost.** Small files of such a table may stay unmerged. Heaps below about 2.5 GiB write smaller row groups of nested or wide data. An unsorted merge is
still not charged to `query-memory`.
