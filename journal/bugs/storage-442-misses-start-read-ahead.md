# storage-442: a miss started the kernel's read-ahead

**Symptom.** On one core and a real device with `read_ahead_kb` = 8192, a selective filter read 18 to 23 MB per file instead of 12.
The emulator models no read-ahead, and on four cores the filter read 12 MB.

**Cause.** Read-ahead was turned off at a descriptor's first planned read. The nonblocking read that had missed before it started read-ahead too, outside the disk queue.

**Fix.** It is turned off when a file of over 1 MiB is opened. The filter then read 11.2 MB instead of 20.7, and one column 7.9 instead of 17.5.

**Test.** It depends on the kernel and the device, so there is only `taskset -c 0 bin/benchmark device-scans --dir DIR --files 16 --evict`.
