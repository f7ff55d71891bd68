# operations-65: the stopped holders of a silent coordinator's temporary file can be removed

**Found by** the model that fixed [operations-54](operations-54-removal-of-stopped-temporary-holders.md).

**Symptom.** While a session's worker is paused or cut off, all holders of one of its temporary files are stopped and removed. When the worker returns, reads of the table fail with 57P03.

**Cause.** Only the coordinator and the holders know the file. If none of them answers, the other nodes see one open write, exactly as after a crash of the coordinator during a load that those holders took no part in.

**Tried.** Running holders now hand over such files ([operations-55](operations-55-concurrent-removals-of-temporary-holders.md)). For stopped ones, the two runs above look the same to every node that answers,
so a refusal would apply to both. It would last for `write-timeout`, which is a day, and two lost workers with open writes would block each other's removal, which may be what restores writes.
Telling the runs apart needs the holders of temporary files in the metadata, and so a new kind of change; that was not attempted.

**Test.** `TemporaryTableFaultTest.theStoppedHolderOfThePausedWorkersTableIsNotRemoved`, a `@KnownBug`.
