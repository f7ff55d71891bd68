# load-1: overwritten sources left one replica

**Found by** a model tester of the clients.

**Symptom.** Three workers had the source of an import, and the next delivery overwrote it in place. Three replicas were reported,
and the loss of one disk destroyed the rows.

**Cause.** One holder copied the source, and the others linked it.

**Fix.** Without `MOVE` every holder copies. With `MOVE` a source is linked only if it has no other hard link, which also fixes
the first half of load-18. The freight benchmark imports many links to few files, so the option `KEEP_HARD_LINKS` keeps the
linking for it. A worker copies also for a coordinator of an earlier release.

`LinkedReplicaCopier` now replaces every linked replica of its worker, whichever release made it. Once none is left it writes
`files/links-copied`, so that later `KEEP_HARD_LINKS` imports stay linked.

**Test.** `ImportFilesTest.rowsSurviveAnOverwriteOfTheSourceOnEveryWorker` and `moveCopiesASourceThatHasAnotherHardLink` failed
before the fix. `ReleasedDataTest` now requires every linked replica of each release to become a copy. The original script passes.

**Cost.** An import without `MOVE` writes three copies instead of one, and so does the first start on existing imports, at
`repair-rate`. The time was not measured. Two new request fields and one marker file.

**Limits.** A model tester of this fix saw that the files of dropped tables stayed linked. They are now copied too, without which
`LinkedReplicaCopierTest` fails. A linked replica that was overwritten, and whose source was deleted before the upgrade, looks like a copy. It counts as
live until the inventory, a scan or the scrub finds it changed, like any corrupt replica.
