# operations-37: `node remove` refused the worker that a restore had gone on without

**Found by** a model tester of recovery.

**Symptom.** After the loss of all disks, a restore and `recover --without w3`, the documented `node remove w3` said that the cluster has no such
worker. The catalog's alert stayed, and so did the files that it holds.

**Cause.** Only the fork hold still named the worker. `system.nodes`, in which the command looks it up, showed the membership view alone.

**Fix.** `system.nodes` also lists such workers, as dead and without an incarnation, address or rack.

**Test.** `SameClusterRestoreTest.fetchesTheFilesOfReplacedWorkersAndStartsANewUndoHistory` now loses the stored view too, and ends with that removal, which failed without the fix.

**Cost.** Those three columns can be NULL.
