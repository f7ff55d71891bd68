# The footers of frequently read files left the disk cache

Queries read a footer from the heap, so its range on the disk had one use, and a repeated scan evicted it. After a restart, a dashboard then needed the store for each file. A test had been relaxed to allow that.
Now a hit on the heap counts for the ranges. `ExternalCacheTest.footersStayOnDiskWhileQueriesUseTheirCopiesOnTheHeap` downloaded 2.1 MB before the fix, and nothing after it.

The same test had been reduced to one worker. With three, files do move for 10 s after a restart, as intended for a returning worker, so exact counts of bytes need one worker.
`S3Test` now has three, and checks that all coordinators choose the same one for a file.
