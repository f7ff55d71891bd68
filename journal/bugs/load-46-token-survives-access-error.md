# load-46: an I/O error left the token of a first start usable

**Found by** a model that read every remaining use of `Files.exists` and its kin. It was shown by a unit test only, and was in no release.

**Symptom.** If the backup directory failed just when a new cluster revoked its permit, the token counted as absent, and commits began. The token stayed, and
would have let an image of that replica from before the first start begin a second history.

**Cause.** `Files.isRegularFile` and `Files.isWritable` return false after any error.

**Fix.** A token that has granted the permit must be deleted, or be known not to exist.

**Test.** `FirstStartTokenTest.tokenIsDeletedAfterAnAccessError`, which failed before the fix.

**Cost.** The first commit waits, with a logged error, while that directory fails. An empty mount point still looks like an absent token.
