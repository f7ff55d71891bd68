# runtime-7: a brief lack of space or descriptors broke a class until a restart

**Found by** a model tester of disks.

**Symptom.** After a full temporary directory at a worker's first ZSTD page, or no free descriptor at its first time zone, those
scans failed with XX000 on every coordinator.

**Cause.** Class initializers read or unpacked files, and the JVM never repeats one that has failed.

**Fix.** Those resources are loaded at start, or outside an initializer. Any other failed initializer ends the node.
[runtime-2](runtime-2-fatal-errors.md) has the details and the cost.

**Tests.** The case `CLASS_INITIALIZER` of `FatalErrorsTest` covers the exit, and `ZstdLoadingTest` a temporary directory that fails once. Each
failed with its fix taken out. The loading of time zones is checked only by `descriptor_shortage_disables_time_zones.py`, which exits with 0, as
`full_disk_disables_zstd_until_restart.py` does.
