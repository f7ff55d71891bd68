# commit-17: a label was forgotten after a million later ones

**Found by** a model reviewer of the documented limits. A repetition after a million later labels, in any table, stored its rows again.

**Cause.** Every node held the labels in one log of 16-byte entries, whose oldest chunk was dropped at 16 MiB.

**Rejected.** Labels are arbitrary text, so no bounded structure can tell a forgotten label from a new one. A bound per table or by age only
moves the silent duplicate, and refusing labels at a bound would stop the loaders.

**Fix.** From feature level 4, labels go into `LabelIndex`, which never drops one. Its entries are sorted into blobs of at most 32 KiB, so a
lookup reads one blob and a commit rewrites one. The blobs are on disk like manifests. The earlier log is still searched, and no longer grows.

**Tests.** `LoadLabelsTest.labelOfAnEarlierFeatureLevelOutlastsTheLabelsOfOtherTables` is the test that was marked as expected to fail, with the new
level. Another case covers splits and a checkpoint. There is no script. One run in one JVM, on a loaded machine, recorded 1.2 million labels
and looked up every thousandth:

| | Found, of 1,200 | Record | Lookup | Root | Blobs |
|---|---|---|---|---|---|
| Level 3 | 1,048 | 4 µs | 1,366 µs | 16 kB | 16.8 MB |
| Level 4 | 1,200 | 12 µs | 3 µs | 42 kB | 19.2 MB |

On real processes with heaps of 400 MB, six sessions recorded 555,000 labels, with 1.1 million entries, after one labelled load, in 180 s. After a kill of all nodes, that load was still
recognized, and other rows under its label failed with 42710. Each worker's data took 19 MB.

**Cost.** A new feature level and a new section of the root. Each label takes 16 bytes on every node and in every backup for good, also after its
table is dropped: 500 MB a year at one label a second. Labels that an earlier release has already dropped stay forgotten.
