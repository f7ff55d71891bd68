# operations-27: a restore adopted metadata whose files were deleted

**Found by** a model tester of recovery, also on 6b86ebf.

**Symptom.** A worker had been stopped while a table was rewritten. After a restore, its metadata took precedence over the backup,
and the table failed with XX001. Nothing named the cause or a remedy.

**Cause.** `LogVerifier` adopted the most advanced state. Nothing checked that its files exist.

**Fix.** Before a restore adopts later metadata, `LaterStateCheck` asks the workers for the files that it has added to the backup.
If all exist, it is adopted as before. Otherwise the catalog waits, and names the workers, the tables and both remedies. It forgets that
state once no worker reports it, so moving `metadata` away or `recover --without` restores the backup.
`recover --accept-missing-files` keeps the later state.

Neither automatic choice is safe. The backup lacks acknowledged commits to other tables, and one lost file would halt every worker
with later metadata. Taking single tables from the backup would mix two versions.

**Test.** `SameClusterRestoreTest.asksBeforeItAdoptsMetadataWhoseFilesAreDeleted` takes both choices. It replaces a test, marked as
expected to fail, that asked for an automatic choice. With `LaterStateCheck` disabled it fails, since the catalog never names the table.

**Original script.** `restore_adopts_stale_worker.py` makes no choice, so its `cluster start` now fails after two minutes, with the message that names worker-5 and the table.
With `nyala recover --without worker-5` added, the backup's rows were served and that worker halted.

**Cost.** A new request to workers; those of earlier releases count as having the files. Such a restore waits for the operator.
