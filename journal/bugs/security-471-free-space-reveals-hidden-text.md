# Free disk space confirmed guesses of hidden text

On a file system of its own, a policy's reader wrote four guesses of a hidden value of 6,400 characters, three times each, and read `system.disks`. The right guess always took 8 KiB, and the others 16 to 28.

`free_bytes` now needs `pg_monitor` (`RowPolicyTest.freeDiskSpaceNeedsTheMonitorRole`). The web page shows no free space. Withholding `nyala_disk_free_bytes` would silently end alerts on full disks, and a writer can pad
to the boundary of a rounded value. Without the token it is therefore redrawn only when it leaves a secret interval of 2 to 5% each way. A role that may write a column without reading it now withholds the counters too, since
received bytes show the size of a file.
