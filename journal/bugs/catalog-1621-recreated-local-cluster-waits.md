# catalog-1621: `cluster start` timed out after the deletion of `data` and `cluster.json`

**Found by** a model tester of the fourth fix of [catalog-37](catalog-37-image-with-permit.md), which caused it. No release has it.

**Symptom.** The command failed after 120 s, and created no cluster.

**Cause.** It kept `admin-password`, whose modification time the file `first-start-UUID` beside it recorded as used. The catalog therefore ignored `bootstrap`.

**Fix.** `ClusterDirectory` touches the password file if there is no `cluster.json` and no node's directory under `data`. If either remains, the cluster may have lost disks, and the record still prevents a second first start. The daemon is unchanged.

**Cost.** None.

**Test.** `ClusterDirectoryTest.passwordFileIsTouchedOnlyWithoutASpecAndNodeDirectories`, which failed before.
