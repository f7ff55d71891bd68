# security-1222: the audit record of a login's `GRANT` or `REVOKE` lacked the role

**Found by** a model tester of the fix of [security-713](security-713-audit-omits-object-names.md).

**Symptom.** The documented query for a role missed each membership that a login had changed.

**Cause.** `ExternalUsers` builds its own records, and named only the user.

**Fix.** They name both roles. Earlier records have the role in `text`.

**Cost.** None.

**Test.** `SingleSignOnTest.directoryGroupsDecideTheMappedMemberships`, which failed before the fix.
