# operations-846: a backup fails if the host name does not resolve

**Found by** a model tester of the operator's tools, by reading the fix of operations-710. Release 0.5 does not have it.

**Symptom.** On a machine whose name is in neither `/etc/hosts` nor the DNS, `nyala backup create` of a local cluster exits with 1 and `UnknownHostException`, and writes no backup.

**Cause.** `BackupSource.createFrom` gets the machine's name from `InetAddress.getLocalHost`, which also resolves it.

**Fix.** The name comes from `uname -n`, which looks nothing up.

**Test.** `KnownOperatorBugsTest.aBackupNeedsNoLookupOfTheHostName`, which failed before the fix.
