# catalog-45: a corrupt `catalog/seed` stops a replica at every start

**Found by** a model tester of the fix of [catalog-44](catalog-44-flipped-format-version.md). Release `6b86ebf8` has it too.

**Symptom.** After a flipped bit in `catalog/seed`, a replica of a serving cluster exits with an error that names the file, although its log is intact. Nothing is lost.

**Cause.** `CatalogServer` reads the seed at every start, and does not handle a corrupt one.

**Fix.** An unreadable seed is ignored, with a warning, if the log exists and `catalog/incomplete` does not, so that the replica has once caught up with a serving leader.
Adoption alone is not enough: until the leader serves, the seed is what makes a recovery a restore. Without the seed's epoch, the replay of the log could have released the restore's pin
at the backup's own state, so the release now waits until the backlog is applied.

**Tests.** `CorruptSeedTest` and `RestoreSeedTest`, which both failed before. The latter also checks the refusal before and after the adoption. No test covers the early release of the pin.

**Cost.** None. If the log is lost too, the operator may still have to delete the seed.
