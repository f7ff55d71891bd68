# load-35: two small files of a node had no checksum

**Found by** a model that listed every file which a node writes and reads back.

**Symptom.** A flipped bit in `files/owner` changed the write id from which a worker reclaims unknown files, or made the worker fail to read it. One in
`catalog/witnesses` changed the name of a witness. Both were shown by unit tests only.

**Fix.** Both files have version 2, which ends with a CRC32C like `cluster-id`. Version 1 is still read, and is then rewritten. A damaged file counts as absent.
An earlier release takes version 2 for absent too.

Three files that hold one path each still have none: `restore-source`, which an operator may edit, `restore-pin` and `first-start-token`. A damaged path names nothing,
so the node does without the backup's files, leaves the pin, or needs `bootstrap`. Files that are fetched from a backup are verified.

The same audit replaced `Files.isSymbolicLink` in the walk of a loaded tree, where an I/O error skipped the check for table formats.

**Tests.** `ReplicaDirectoryOwnerTest`, which failed before the fix, and `WitnessFileTest` flip every bit.

**A regression.** A model tester of upgrades read that a full disk would fail the rewrite of `files/owner`, and with it the reclaiming of files. That failure is now only logged;
`usesAnOwnerFileOfVersion1ThatCannotBeRewritten` failed before.

**Cost.** None.
