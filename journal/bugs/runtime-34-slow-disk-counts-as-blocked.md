# runtime-34: a slow disk counted as blocked

**Found by** a model tester of the fixes of [runtime-29](runtime-29-own-blocked-disk.md) and [runtime-30](runtime-30-blocked-spill-disk.md). It is their regression: `6b86ebf8` completed the statements.

**Symptom.** On a disk that needed 12 s for each system call, statements failed as if it had completed none for 30 s.

**Cause.** `DiskWatchdog` saw progress only at the end of a watched operation. Creating a spill or spool file, transferring a spill block above 1 MiB, and both probes make several system calls.

**Fix.** Each of them reports progress after every call. `UnlinkedFiles` creates the spill and spool files in single calls, in place of JDK methods that combine several.
A longer timeout would have delayed the reaction to a blocked disk, and no timeout covers a spill block of any size.

**Test.** `SlowFileCallTest` suspends each real system call through `LD_PRELOAD` and advances the watchdog meanwhile, without a real wait.
The disk must not count as blocked after 29 checks within one call, and must after 30. All four cases failed before the fix.

**Limit.** The JDK follows the `open` of a spool file with an `fstat`, and needs several calls to create missing parents of the spill directory. Each such group counts as one call.

**Cost.** One acquisition of the watchdog's monitor per call. No format or protocol changed.
