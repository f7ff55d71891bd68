# commit-110: a repetition failed with 42710 under another spelling of UTC

**Found by** a model developer, whose JDBC test repeated a `MERGE` that psql had labelled.

**Cause.** A label's digest covers the id of the time zone. That of UTC is `Z` in a session that has never used another zone, and otherwise `UTC` or `Etc/UTC`.

**Fix.** Stored labels have each of these ids, so the digest cannot be normalized. If a label exists with another digest, the worker tries the other ids of UTC.

**Test.** The two tests of `ReleasedDataTest` that repeat labels of 6e1d1183 failed before the fix.
