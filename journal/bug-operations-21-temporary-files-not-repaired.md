# operations-21: draining and repair do not copy the files of temporary tables (open)

**Found by** a model that listed the documented limits.

**Symptom.** A temporary table becomes unreadable once all holders of one of its files are removed or lost.

**Cause.** Its files belong to an open write, and only the session knows them. Repair and removal work on the replica sets of the metadata.

**Why it is open.** No fix was attempted. The session would have to copy its files and rewrite its own manifests when a holder drains, and a removal would have to wait for
all sessions. A file has three holders, so all three must leave during one session.

**Test.** `OpenStorageBugsTest.drainingHandsOverTheFilesOfTemporaryTables`, expected to fail.
