# commit-60: a log of 6b86ebf8 does not replay if a recovery returns to a definition within a very large `ALTER`

**Found by** a model developer, as the remainder of [commit-59](commit-59-adoption-after-large-alter.md).

**Symptom.** It needs all of these under 6b86ebf8, with no snapshot of the catalog after the first:

1. One commit changes columns so often that their tables' definitions add up to over 32 MiB.
2. Within `deletion-grace-period`, a later commit gives a table exactly a definition that existed only within the first one and beyond those 32 MiB, as by undoing its last rename.
3. The catalog loses that later commit with its disk, and recovers it from a worker.

After the upgrade, the replay fails with "metadata blob ... is missing". No data is lost, because the workers have the metadata: a catalog that starts with empty disks recovers from them.

**Cause.** The adoption entry omits that definition, since the undo log of 6b86ebf8 has it. The replay has not kept it, and here a table needs it.

**Tried.** The options of commit-59. Keeping every definition would fix this, but would keep an upgrade from opening a log that exhausts the heap, which needs only the first condition.

**An attempt that was undone.** A replica whose replay of an adoption lacked a blob set its log aside as corrupt, which automates the manual remedy. With such an entry in a real log, one replica recovered from the workers.
Of three, two kept setting their logs aside, and had not recovered after 40 s: a replica that has not applied the entry yet is elected, and copies it to those that have just emptied theirs. All replicas would have to drop their logs together, which needs a new message between them.

**Fix.** The replay remembers each commit whose definitions it has omitted, as its changes and the state before it (`OmittedDefinitions`). If an adoption then needs such a definition for a table, it applies that commit again and takes the one with that hash.
Only one omitted definition is on the heap at a time. The commits are forgotten when the undo log drops them or the feature level reaches 3.

**Test.** `LargeAdoptionReplayTest`, which failed before the fix. It builds the log in the test; no log of the real release was tried.

**Cost.** A replica takes no snapshot while it remembers such a commit, which is only during the replay of that release's log.
