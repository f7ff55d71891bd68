# load-22: IMPORT NEW FILES repeated the rows of a temporary table

**Found by** a model tester of the clients.

**Symptom.** Each run added all files again.

**Cause.** The temporary relations of a session did not keep the record of imported files.

**Fix.** `TemporaryRelations` keeps it, and charges it to the memory of the session.

**Test.** `ImportFilesTest.importNewFilesRemembersTheFilesOfATemporaryTable`.
It failed before the fix, and the original script passes.

**Cost.** None.
