# operations-60: `nyala --version` printed the name of the first release

**Found by** a model reviewer of the documents. Every release printed `nyala 0.1.0`, although their protocols and backups differ.

**Cause.** The text was a constant that no release changed. Releases are named by their commit, which a build from an archive does not know.

**Fix.** The command prints the feature level that the build supports, which is what an operator compares during an upgrade.

**Test.** `VersionOptionTest`, which fails on the earlier text.

**Cost.** None.
