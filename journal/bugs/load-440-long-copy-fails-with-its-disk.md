# load-440: a long COPY failed with one disk

**Symptom.** A `COPY` of over 64 MiB failed if a disk failed that had one of its unfinished files, although the worker had other disks.

**Cause.** Its input had left the ring buffer, so its writes had one attempt.

**Fix.** `ReplayableBatches` spools the decoded rows of each write, which ends at 2 GiB of them. That also covers a lost spill file and the death of another worker.
The reader of a failed attempt is interrupted, so a separate thread reads the input, and an error of the input is raised in every attempt.

| Rejected | Why |
|---|---|
| Unfinished files on two disks | It covers neither spills nor workers, and needs a flag in the plan |
| Keeping the raw input | Each format needs a checkpoint of its parser, and one Parquet file may have any size |

**Tests.** `SeveralDisksTest.aLongCopySurvivesTheFailureOfADiskWithUnfinishedFiles` failed before the fix. `ReplayableBatchesTest`.
