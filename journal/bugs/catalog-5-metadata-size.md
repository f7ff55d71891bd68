# catalog-5: nothing bounded the root of the metadata

**Found by** model testers of the catalog and of access control.

**Symptom.** The root holds the text of all views. Above 31 MB, `backup create` succeeded but the backup could not be restored, and an
empty catalog could not recover from the workers. From 170 MB, workers with 500 MB of heap applied no more commits, and above
256 MiB no backup or new worker could fetch the root. Any role that owns a schema could cause this.

**Causes.** `LogVerifier` put the whole root, and each whole blob, into one Raft entry, and held all blobs on the heap. No
check related a commit to the size of the state.

**Fix.** Both halves are needed, since clusters that are already large must still restore.

- `Adoption` sends content above 24 MiB as parts. The parts are blobs, and are joined by their hashes. It reads each entry's
  blobs only when it appends that entry, and fetched or adopted blobs leave the heap through `BlobSpiller`.
- `MetadataBudget` applies DDL on trial before the append, and rejects growth beyond the limits in `docs/limits.md` with 54000. The
  check is not part of applying, so old logs replay as before. Workers report their heap for it.

Only definitions count. File lists grow by 16 bytes of root per 2,048 files, and the undo log expires. Counting the undo log
would let a DROP, which adds to it, cause a refusal. Long partition values are limited because 2,048 of them share one manifest.

A model tester of this fix found that views of deeply nested structs took 16 times their encoding on the heap, and so filled it below
the limit. Each column, field, schema name and comment now adds 32 bytes to the count
(`MetadataBudgetTest.definitionsCountByTheirObjectsAndNotOnlyByTheirEncoding`, which failed before). That tester's script
now ends in its set-up, because its table of 400 such columns is refused with 54000. With 200 columns it exits with 0.

**Room.** With 12,000 tables and 2,002,752 partitions the root had 1.0 MB, which counts as 2.4 MB. The smallest limit, for heaps of
160 MiB, is 10 MiB; at 2 GiB it is 128 MiB. 11,936 overwrites of one partition added 79 bytes each, which stay for the grace period.
At 60 such commits a second and the default of 2 hours that is 34 MB, against the 256 MiB of one message.

**Tests.** `LargeStateTest` restores a root and a blob of 33 MiB each, and recovers them from a worker. `MetadataLimitsTest` grows partition
values, a table definition, views, comments, roles, tables, grants, memberships, role settings and default privileges until they are refused, on heaps of 256 MiB, and then restarts all nodes, adds a worker, backs up and restores. Both failed on
6b86ebf8. `MetadataBudgetTest` covers each rule.

**Original scripts.** Both variants of `large_root_blocks_catalog_recovery.py`, `large_views_block_backup_and_join.py` and
`large_views_stop_all_writes.py` exit with 0. The first is now refused at 29 MB, so it no longer reaches the size that needs parts.

**Cost.** Four new limits. The leader decodes each commit once more, and applies DDL twice. Log entries with joined content have
format version 3, which 6b86ebf8 refuses; they occur only in an adoption of content above 24 MiB. A worker of that release reports no
heap, and so does not lower the limit.

**Not covered.** Drops and loads always pass; [commit-38](commit-38-undo-log-size.md) bounds the undo log.
`nyala backup create` holds the metadata on its own heap. That is a limit of the command, which then fails and leaves the earlier backups intact.
