# One class for small versioned files

**Problem.** `owner`, `witnesses`, `cluster-id`, `paths` and the files that hold one path each parsed their own version and checksum. Two refused a later version, and three ignored or overwrote it.

**Decision.** `VersionedFile` reads and writes them all. It verifies a file by encoding its version and body again, and takes a pattern for a first version without a checksum. A later version with a valid checksum is always refused.

No stored byte changes. `paths` keeps its NUL-separated layout: workers of two releases read each other's files in a shared import directory, so the text layout would have needed a feature level, and the old parser would have stayed.
