# operations-701: compaction kept its file locks while a disk was blocked

**Found by** a model tester of the operator's tools.

**Symptom.** Row changes through healthy workers waited for as long as one worker's disk stayed blocked, if that was its only disk, or one that was already offline.

**Cause.** A merge ended only when an online disk went offline, which an only disk never does. It also read its inputs from an offline disk.

**Fix.** A merge watches both watchdogs of every online disk, and every disk that is not yet offline as blocked. Opening a replica on such a disk fails, and the merge then takes a peer's. An abandoned merge cannot commit, since the commit follows the job on the caller's thread.
The bounds of old files were read on virtual threads, and now use the same kind of job.

**Cost.** The locks are still held for the 30 s after which a disk counts as blocked. A worker whose fsyncs block no longer compacts.

**Test.** `BlockedStorageTest.compactionReleasesItsLocks`. With one disk it failed before the fix, at a lock timeout of 90 s. With two disks a first version passed before the fix; it now throttles repair, as the tester's script does, and that version was not run without the fix.
