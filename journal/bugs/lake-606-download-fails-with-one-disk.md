# lake-606: a download failed with one of several disks

**Found by** the [promise check](../promise-check-0.5.md), which made one of a worker's two disks read-only.

**Symptom.** `REFRESH TABLE` failed with 58030, "could not write to the cache of external files", although the other disk worked. That lasted until a periodic probe met the fault.

**Cause.** `ExtentWriter` bypassed `Disk.runCall`. Its errors therefore did not make the disk suspect, and a blocked disk did not release it. `ExtentCache` tried only one disk.

**Fix.** The writer's calls go through `Disk.runCall`, and a download that a disk fails is repeated on each other online disk.

**Test.** `ExternalCacheDiskTest.downloadMovesToAnotherDiskAfterAWriteError`, which failed without the fix.

**Cost.** With several disks, one thread handoff per 128 KiB downloaded. It was not measured.
