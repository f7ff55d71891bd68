# runtime-19: three limits that were documented after a failing run

**Found by** a model that compared the documents with the journal.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A query failed with 08006 after two silent connections, although an attempt was left | A second silence was taken for a partition of the coordinator, where a third would exceed 15 s ([write-deadline.md](../write-deadline.md)) | While one node of an attempt is silent, the finished ones are probed too. The later silence of a worker that answered then is a new fault, and is retried | `SilentWorkersTest`, which was marked as expected to fail |
| A statement that first wrote out buffered rows could wait 12 s more | The fence had its own timeout | It gets what the statement's earlier waits have left | `CatalogCallsTest` |
| A read failed with 53100 if no worker could cache a file | Remote files were read only from a copy on the local disk | After a failure of that disk the file is verified and read in memory | `RemoteFileCacheTest` |

Only the first test was seen to fail before its fix. None of the three had a script.

**What stays.** A second silent worker that took no part in the first attempt still ends the query, since nothing tells it from a partition. The files
in memory may take 1/16 of the heap, at most 1 GiB, beyond which the read gets the disk's error. Each scan of such a file downloads it again.

**Cost.** One probe per second and finished node while another node is silent. No format or protocol changed.
