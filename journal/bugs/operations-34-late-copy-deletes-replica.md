# operations-34: a late copy of a write could delete a replica that repair had added

**Found by** a model tester that read the code.

**Symptom.** A copy stalls, and the write commits with other holders. Repair then adds the stalled worker to the set. When the first copy finishes, it
deletes the file, which counts as live until the next inventory. This was not forced on a running cluster.

**Cause.** `ReplicaCopier.checkWriteIsOpen` took every closed write for an aborted one.

**Fix.** It keeps a file that a table or an earlier version has. A copy that the worker does not need is left to reclamation.

**Test.** `FileReplicatorTest.aLateCopyIsDeletedUnlessItsFileIsCommitted` failed without the fix.

**Cost.** A late copy searches the manifests.
