# runtime-717: SORT BY sends more metadata than the table's load (open)

**Found by** a model tester of scale, as the remainder of runtime-8.

**Symptom.** In the background, `ALTER TABLE ... SORT BY` sends each worker 1.8 times the metadata of the table's load.

**Cause.** It rewrites every file. Each worker holds the id, size, checksum and bounds of all files, and so must learn each new file and forget the old one.

**Attempts.** None was built. The new entries alone are as large as those of the load, so less needs workers that hold only a part of the metadata. The traffic is already limited to 500 files a second.

**Test.** `SortedTableTest.sortingExistingFilesSendsLessMetadataThanTheirLoad`.
