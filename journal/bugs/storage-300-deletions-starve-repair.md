# storage-300: steady deletions kept a replica set from its repair

It came with deletion vectors, and was in no release.

**Symptom.** A set with a dead member never got its replacement while rows of its files were deleted or updated during each attempt to commit the move.

**Cause.** An appended manifest marks each of its replica sets as modified, so that a running move copies the new files before it commits. New files avoid a dead
worker, so repair had never met that conflict. But the entry that a deletion appends names old content, in its old set.

**Fix.** Only an entry with its own content marks the content's set. A move copies the retired files of a set too, so it has that content either way.
Vector files still mark their sets, and so does an undo.

**Test.** `ReplicaReconcilerTest.steadyDeletionsOfRowsDoNotKeepASetFromItsRepair` failed before the fix.
