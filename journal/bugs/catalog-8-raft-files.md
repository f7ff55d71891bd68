# catalog-8 and catalog-9: one I/O error or one corrupt file disabled a catalog replica

**Found by** model testers of the catalog, of writes and of disks.

**Symptom.** After a briefly full disk, one EIO, or one flipped bit in an `.md5` file, a replica stayed at version 0 or did not
start, without an alert. Once it was elected, all writes failed.

**Causes.** The source of Ratis 3.3.0 contradicts these assumptions of ours:

| Assumed | Actual |
|---|---|
| `raft-meta` and `.md5` files are replaced atomically | `AtomicFileOutputStream.close` renames the temporary file also after a failed write |
| A failed write of the term closes the server | It ends the election thread, and the server stays a candidate |
| `WARN_AND_RETURN` drops a torn entry | It covers every `IOException`; the segment is then truncated, or deleted if no entry was read |
| A snapshot that cannot be listed is an error | `loadLatestSnapshot` returns null, and nothing checks that the log continues the snapshot |
| A failed purge is repeated | It is ignored, and the gap fails the next start |
| A leader that cannot read an entry or its snapshot notices | It restarts the appender, or resends the snapshot, without end |

**Fix.** `RaftDirectory.repairFiles` runs before each start, and Ratis now fails on any bad entry.

- A read error fails the start and changes nothing. A running process tries again every 2 s, with an alert.
- What can be derived is written again: the digest from the snapshot's own checksums, and a lost term from the last entry. The
  voting barrier already treats every restart as one on an older disk. Segments that the snapshot covers are deleted, and the open
  one is rewritten up to its first bad entry.
- If the snapshot or a closed segment is corrupt or missing, the directory moves to `raft-corrupt-TIME`, with an alert. The replica
  then counts as an empty disk, and recovers from its peers or from the workers.

`StorageWatchdog` restarts a running server whose term stays unstored for 5 s, or which cannot send its entries or its snapshot. A
failed snapshot raises an alert, and is repeated after 30 s.

**Tests.** `CatalogStorageFaultTest`, on real replicas. Its first 15 cases failed on 6b86ebf8. A model tester of the fix pointed out that a
bad escape in `raft-meta` still stopped a replica; that case failed before its own fix.

**Original scripts.** These exit with 0: `catalog_stays_down_after_full_disk.py` with one and three replicas, and both variants
of `transient_read_error_deletes_raft_segment.py`, `snapshot_error_breaks_next_catalog_start.py` and
`corrupt_catalog_file_wedges_all_writes.py`.

`cluster-id` had no checksum, which is [catalog-34](catalog-34-cluster-id-checksum.md).

**Cost.** A start reads the snapshot two more times and the segments once more, and needs space for a copy of the open segment.
A flipped bit in the format version of a snapshot is [catalog-44](catalog-44-flipped-format-version.md).
