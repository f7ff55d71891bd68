# operations-64: steady writes could keep balancing from moving a replica set

**Found by** a model that read the code. It was not run on a cluster.

**Symptom.** A new worker would get none of the files of a set that receives a file more often than the new member can confirm all of them. No statement fails, and nothing is lost.

**Cause.** A new file refuses the commit of a move, and the move ends after 20 attempts. Repair and draining are not affected, since new files avoid the worker that leaves.

**Fix.** After the last attempt, the set is split. The new part receives no file, and balancing moves it.

**Test.** `ReplicaSetMoverTest.balancingMovesTheFilesOfASetThatReceivesAFileDuringEveryCommit` failed without the fix.

**Cost.** One further replica set, of up to 4,096 files, per exhausted move. Below feature level 4 there is no split.
