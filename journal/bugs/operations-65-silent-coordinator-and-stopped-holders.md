# operations-65: the stopped holders of a silent coordinator's temporary file can be removed

**Found by** the model that fixed [operations-54](operations-54-removal-of-stopped-temporary-holders.md).

**Symptom.** While a session's worker is paused or cut off, all holders of one of its temporary files are stopped and removed. When the worker returns, reads of the table fail with 57P03.

**Cause.** Only the coordinator and the holders know the file. If none of them answers, the other nodes see one open write, exactly as after a crash of the coordinator during a load that those holders took no part in.

**Tried.** Running holders now hand over such files ([operations-55](operations-55-concurrent-removals-of-temporary-holders.md)). For stopped ones, the two runs above look the same to every node that answers,
so a refusal would apply to both. It would last for `write-timeout`, which is a day, and two lost workers with open writes would block each other's removal, which may be what restores writes.
Telling the runs apart needs the holders of temporary files in the metadata, and so a new kind of change; that was not attempted.

**Why it stays a limit.** Two runs give the same messages and disks to every node that answers, even if the holders were recorded:

1. The coordinator is paused, and its session will go on. The removal of the last stopped holder loses the table.
2. The coordinator has crashed, so the table no longer exists. The removal loses nothing, and may be needed to restore writes.

A refusal in both runs ends only when the coordinator is removed too, which is itself refused while it may have the last replica of a permanent file. Recording the holders would also
add a catalog commit to each write of a temporary table and to each repair of one. In run 1 the operator has declared every replica lost, and reads fail instead of returning fewer rows.

**Test.** `TemporaryTableFaultTest.theStoppedHolderOfThePausedWorkersTableIsNotRemoved`, a `@KnownBug`.
