# load-19: a stray CR ended a COPY row, and the shell overrode the zone of the role

**Found by** a model tester of the clients.

**Symptom.** `a<CR>b` among rows that end with LF became two rows. `ALTER ROLE ... SET TimeZone` had no effect in `nyala sql`.

**Cause.** Any line break ended a row. pgjdbc always sends the zone of the JVM.

**Fix.** A lone CR and LF cannot both end rows of one input. LF and CR LF may still be mixed. The server ignores the startup zone
of the application `nyala sql` if the role has one. A query in the shell was rejected as a fix: it would fail while the metadata
is unreachable.

**Test.** `CopyTest.refusesAStrayCarriageReturn` and `SqlShellTest.usesTheTimeZoneOfTheRole`.
`CopyTest.followsPostgresqlTextAndCsvRules` ended one row with a lone CR, which PostgreSQL refuses, and now ends it with LF. There
is no original script.
Both new tests failed before the fix.

**Cost.** None.
