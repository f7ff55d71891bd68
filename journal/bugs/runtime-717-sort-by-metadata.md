# runtime-717: SORT BY sends more metadata than the table's load (open)

**Found by** a model tester of scale, as the remainder of runtime-8.

**Symptom.** In the background, `ALTER TABLE ... SORT BY` sends each worker 1.8 times the metadata of the table's load.

**Cause.** It rewrites every file. Each worker holds the id, size, checksum and bounds of all files, and so must learn each new file and forget the old one.

**Attempts.** None was built. The new entries alone are as large as those of the load, so less needs workers that hold only a part of the metadata. The traffic is already limited to 500 files a second.

A kind of change that derives a new entry from the old one could omit the row count, partition and bounds, and so might get below the size of the load. It would still send an id, a size and a checksum per file, so the traffic would stay proportional to the files.
It changes no result, and was left as an optimization.

A second review built nothing either. The load costs one entry per file, and the rewrite one entry and one removal, so the test's bound needs that new kind of change, with a feature level. No further measurement was made.

**Test.** `SortedTableTest.sortingExistingFilesSendsLessMetadataThanTheirLoad`.
