# commit-59: a log of 6b86ebf8 with a large `ALTER` and a recovery did not replay

**Found by** a model developer, by reading, as the remainder of [commit-35](commit-35-adoption-lacks-undo-blob.md). It was in no release.

**Symptom.** Under 6b86ebf8, one transaction added 70 columns to a table with 600 kB of comments, and one to another table. The catalog then recovered from an old disk. After the upgrade it failed at every start with
"metadata blob ... is missing", and the cluster served nothing. That was reproduced with real processes of both releases.

**Cause.** That release keeps the definition before every change of a column in its undo log, and an adoption entry omits what the leader has. Beyond 32 MiB per commit, the replay kept only a smaller form of each table's first definition.

| Option | Why not, or why |
|---|---|
| Keep every definition, as 6b86ebf8 does | A commit of a few kB can then take gigabytes of heap. A log whose entry had exhausted that release's heap would not open either |
| A limit that depends on the heap | Replicas would hold different blobs |
| **Keep what a read needs, and tolerate the absence of the rest** | Chosen |

**Fix.** Below feature level 3, a table's first definition in a commit is always kept whole. That blob existed before the commit, so the limit need not apply to it. No read uses the later ones, so `UndoLog` omits one that a root names and the node lacks.

**What stayed** was [commit-60](commit-60-adoption-of-intermediate-definition.md).

**Test.** `ReleasedDataTest.aLogWithARecoveryFromAWorkerReplaysAsBefore` opens such a cluster of 6b86ebf8, and fails without the fix. The script passes.

**Cost.** None. No format has changed.
