# The first write after a restore replaced a table's statistics

After one inserted row, each column had one distinct value, so indexes went unused and joins were misplanned.

**Cause.** A backup holds the published statistics, but not the sketches from which the catalog computes them.

**Fix.** An adoption seeds the missing sketches with the published bounds and NULL shares. A distinct count cannot be seeded, so that of a seeded table is the greater of the published
count and that of the later rows, which is at least half of the true one. The log entry has a flag for this, so that earlier logs replay as before. The leader sets it only if all replicas support level 6; development builds of that level, up to `b926d8f4`, ignore it.
A table that was dropped at the time of the backup gets no seed. `CatalogStoreTest.writesAfterARestoreExtendTheRestoredStatistics` failed before.
