# load-35: five small files of a node had no checksum

**Found by** a model that listed every file which a node writes and reads back.

**Symptom.** A flipped bit in `files/owner` changed the write id from which a worker reclaims unknown files, or made the worker fail to read it. One in
`catalog/witnesses` changed the name of a witness. Both were shown by unit tests only.

**Fix.** Both files have version 2, which ends with a CRC32C like `cluster-id`. Version 1 is still read, and is then rewritten. A damaged file counts as absent.
An earlier release takes version 2 for absent too.

**Three files that hold one path each** were first left out, on the assumption that a damaged path names nothing: `restore-source`, `restore-pin` and `first-start-token`.
That was wrong. A byte that is not UTF-8 kept the catalog replica from starting, and a changed path made it delete another file. `PathFile` gives them version 2 with a CRC32C.
A damaged one is logged and ignored. A bare path, as 6b86ebf wrote it, is still read, and is not rewritten, so that release can still read it after a rollback.

The same audit replaced `Files.isSymbolicLink` in the walk of a loaded tree, where an I/O error skipped the check for table formats.

**Tests.** `ReplicaDirectoryOwnerTest` and `WitnessFileTest` flip every bit. The first failed before the fix, and the second with the fix undone. So does `PathFileTest`.
`RestorePinTest` and `FirstStartTokenTest.replicaWithADamagedTokenPathStartsWithBootstrap` failed before the fix.

**A regression.** A model tester of upgrades read that a full disk would fail the rewrite of `files/owner`, and with it the reclaiming of files. That failure is now only logged;
`usesAnOwnerFileOfVersion1ThatCannotBeRewritten` failed before.

**Cost.** 6b86ebf cannot read the `restore-source` of a restore that this release began, so that restore must be complete before a rollback.
