# catalog-45: a corrupt `catalog/seed` stops a replica at every start (open)

**Found by** a model tester of the fix of [catalog-44](bug-catalog-44-flipped-format-version.md). Release `6b86ebf8` has it too.

**Symptom.** After a flipped bit in `catalog/seed`, a replica of a serving cluster exits with an error that names the file, although its log is intact. Nothing is lost.

**Cause.** `CatalogServer` reads the seed at every start, and does not handle a corrupt one.

**Not attempted.** It was found too late for a tested fix. Ignoring the file is right only once the log has adopted it: before that, the seed is what makes a recovery a restore, and the refusal must stay.

**Test.** `CorruptSeedTest`, expected to fail. With the file deleted instead of damaged, the same test's start and write succeed.
