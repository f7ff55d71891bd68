# security-1061: `external_groups` was split at an escaped semicolon

**Found by** a model tester of access control, as a lead from reading the code.

**Symptom.** With `cn=sales\;north,dc=freight`, a token with the group `north,dc=freight` got the role.

**Cause.** The text was split at every semicolon.

**Fix.** A backslash escapes the next character, and stays in the entry, so a distinguished name and `CORP\sales` are both stored as written.

**Cost.** An entry that ends in one backslash must come last. A value that 0.5 stored stays split until it is set again.

**Test.** `SingleSignOnTest.escapedSemicolonSeparatesNoGroups`, which failed before the fix.
