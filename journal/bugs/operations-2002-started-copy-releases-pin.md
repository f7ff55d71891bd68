# operations-2002: a started copy of a seeded directory released the original's pin

**Found by** a model tester of the promises.

**Symptom.** A catalog directory was seeded by `backup restore --new-cluster`, copied, and the copy started as a rehearsal. At the end of its restore it deleted the pin. `backup create --keep 1` then deleted
files that the original had yet to restore, whose table failed with XX001.

**Cause.** Only `RestorePin.abandonPin` compared `restore-pin-origin`, and `startRelease` did not.

**Fix.** Both compare it. A copy warns, names the pin, and forgets it when its own restore is complete. A directory without an origin is from a release before 0.6, and releases its pin as before.

**Cost.** A moved directory leaves its pin, which `--keep` names. A copy is protected only for as long as the original's pin exists.

**Test.** `RestorePinTest.onlyTheOriginalDirectoryDeletesItsPin`, which failed before.
