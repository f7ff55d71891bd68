# operations-1023: an unreadable segment stopped one worker's log records

**Found by** a model reader of the fixes of 0.6. It was reproduced only by its test.

**Symptom.** Every request for that worker's segments failed, and the collector ignored the error. Its later audit records stayed on its disk, and beyond 256 MiB would have been dropped.

**Cause.** Segments are loaded in order, and only a damaged or missing one was skipped.

**Fix.** Each failed read is logged. After three in a row the segment is renamed, so that the watermark passes it without deleting it. Once it is readable it gets a new sequence.

**Test.** `LogRecorderTest.unreadableSegmentIsSkippedAndServedOnceItIsReadable`, which failed before the fix.

**Cost.** Its records can appear twice if one round had read it, and commits only after three failed reads of other rounds. If the rename fails too, the records still wait, with warnings.
