# load-6: MOVE stored rows twice

**Found by** a model tester of the clients.

**Symptom.** Two overlapping statements both committed a source. And the sources of a committed `MOVE` returned to their paths
when their worker had been down until compaction and the grace period had passed.

**Cause.** A source that was gone counted as taken, for the sake of workers that share an import directory. A write counted as
committed only while one of its files was in the metadata.

**Fix.** A missing source must be in the staging directory of the same write on another worker; otherwise the statement fails with
40001. A worker lets one write at a time take from a tree, and fails a listing that a take overlaps. One worker takes first, so
that two statements do not both fail.

The commit of a `MOVE` records its write id under the reserved id 0 of `ImportedFiles`. A record per table would vanish with a
dropped staging table. Sources are deleted or returned only once the outcome is durable; before, a recovery could undo a commit
whose sources were gone.

**Test.** `ImportFilesTest.onlyOneOfTwoConcurrentMovesGetsASource` and `MovedSourcesFaultTest` failed before the fix. Both
original scripts pass.

**Cost.** 16 bytes of metadata for good per `MOVE` statement, from feature level 3 on. Below that level a write is still known
only by its files. One more round trip per `MOVE`. Sources stay staged while the catalog or the witnesses are unreachable.
