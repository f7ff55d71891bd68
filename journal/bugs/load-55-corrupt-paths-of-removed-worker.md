# load-55: a corrupt `paths` file of a removed worker failed every import

**Found by** a model that read the fix of [load-48](load-48-removal-strands-moved-sources.md), which introduced it.

**Symptom.** Every import failed with 58030 on the workers that shared the removed worker's import directory.

**Cause.** `MovedSources.loadWrites` stopped at the first unreadable staging directory.

**Fix.** An unreadable directory of a removed worker is left as it is, and each import warns of it.

**Test.** `ImportMembershipTest.checkCorruptPathsFileOfRemovedWorker`, which failed before the fix.

**Cost.** The warning repeats until an operator clears the directory.

**Also checked.** Workers that return a removed worker's sources concurrently lose none: each rename has one winner, and the loser repeats its call. `StagingDirectoryTest` passes without a change of that logic.
