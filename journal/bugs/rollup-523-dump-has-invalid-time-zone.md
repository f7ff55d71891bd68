# A dump set an invalid time zone for a rollup

For a rollup from a session with the default zone, `pg_dump` wrote `SET TimeZone = '<Z>Z'`, which fails.

**Cause.** Java formats the offset zero as `Z`, which is no POSIX offset.

**Fix.** `ZoneNames.formatZone` returns `UTC` for it. `JoinRollupTest.indexdefRecreatesARollupWithZeroUtcOffset` failed before.
