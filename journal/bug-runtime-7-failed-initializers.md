# runtime-7: a brief lack of space or descriptors broke a class until a restart

**Found by** a model tester of disks.

**Symptom.** After a full temporary directory at a worker's first ZSTD page, or no free descriptor at its first time zone, those
scans failed with XX000 on every coordinator.

**Cause.** Class initializers read or unpacked files, and the JVM never repeats one that has failed.

**Fix.** Those resources are loaded at start, or outside an initializer. Any other failed initializer ends the node.
[runtime-2](bug-runtime-2-fatal-errors.md) has the details and the cost.

**Test.** The case `CLASS_INITIALIZER` of `FatalErrorsTest` covers the exit, and was not run before the fix. The loading is checked
only by `full_disk_disables_zstd_until_restart.py` and `descriptor_shortage_disables_time_zones.py`, which exit with 0.
