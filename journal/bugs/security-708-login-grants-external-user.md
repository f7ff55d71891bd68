# security-708: a login made one external user a member of another

**Found by** a model tester of access control.

**Symptom.** After `ALTER ROLE bob SET external_groups = ...` on an external user, another user's login gained bob's mapped roles, and bob was locked out.

**Cause.** Only `GRANT` refused an external user as a group.

**Fix.** One role cannot have both settings. For a role that 0.5 stored with both, a login treats the mapping as not matching, and so revokes the membership.

**Cost.** None.

**Test.** `SingleSignOnTest.externalUserIsNoMappedRole`. No test covers the revocation for a stored role.
