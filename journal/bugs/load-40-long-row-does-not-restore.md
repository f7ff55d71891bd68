# load-40: the dump of a row above 64 MiB could not be restored

**Found by** a model reviewer of the documents, as a contradiction: a value may have 128 MiB, and a row of `COPY` only 64 MiB.

**How it showed.** A row with two texts of 30 and 24 MB and a `bytea` of 20 MB was stored and dumped. `COPY FROM` of that dump failed
with 54000 in all three formats, whatever the worker's heap.

**Cause.** An incomplete row waits in the spool's ring buffer, whose fixed size was therefore the limit of a row.

**Fix.** The ring grows when an incomplete row needs it. The limit is 1/32 of the worker's heap, from 64 to 512 MiB, because a row is in
the heap several times while it is decoded. The error names that rule.

**Test.** `LongRowDumpTest.restoresTheDump` failed in all three formats before the fix. `InputSpoolTest.growsAfterItHasWrappedAround` is new.

**Cost.** A client that stalls inside a row of over 32 MiB makes its spool file grow, up to the limit. The restore of a row can
still need a larger heap than its insertion did: the largest `bytea`, of 128 MiB, needs over 8 GiB in the text format.
