# commit-362: `retention = '84m'` meant 84 minutes

It came with the option, and was in no release.

**Symptom.** PostgreSQL's intervals read `m` as minutes, so a user who meant seven years had every earlier day dropped. `'@ 4000'` passed the check for a missing unit.

**Fix.** Both are refused with 22023. `min`, `mon` and ISO 8601 durations are accepted.

**Test.** `LiveTableOptionTest.retentionRefusesAnAmbiguousUnit` failed before the fix.
