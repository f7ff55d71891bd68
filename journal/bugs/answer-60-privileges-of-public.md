# answer-60: has_table_privilege('public', ...) was always false

**Found by** a model developer, while testing default privileges. It was false after `GRANT SELECT ... TO PUBLIC`, so an audit missed every public table. The
functions for schemas and columns share the code.

**Cause.** The snapshot's check requires a stored role, which PUBLIC is not.

**Fix.** The functions look up the grants to PUBLIC.

**Test.** `LoadLabelTest.defaultPrivilegesOfAnotherRoleAreApplied` failed for this reason before the fix.

**Cost.** None.
