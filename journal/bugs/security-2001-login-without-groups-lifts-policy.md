# security-2001: a login without group information lifts restrictive policies

**Found by** a model reviewer of the assumptions about outside services, at a268d96c.

**Symptom.** A permissive policy gave everyone 100 rows, and a restrictive one limited a mapped role to 10. After a login with a token that had no `groups` claim, or an overage claim,
the user saw 100 rows, also in open sessions. Any token did that if the role was mapped to an LDAP group.

**Cause.** A provider returned one predicate over group names, so "unknown" was "not a member". The design assumed that losing a role only loses access.

**Fix.** `GroupReport` decides each mapped role. A role is restricted if a restrictive policy names it or a role that it inherits from.

| The login | User has the role | User lacks it |
|---|---|---|
| Finds the user in one of its groups | Stays | Granted |
| Finds the user in none of its groups | Revoked | |
| The same, but the role has groups of the other provider too | Revoked, unless restricted | |
| Has none of its groups | Stays | Refused if restricted |
| Is a token without the claim | Refused | Refused if restricted |
| Is a token with an overage claim | Refused | Refused |

| Option | Why not |
|---|---|
| Keep all roles if the claim is absent | Some issuers omit the claim for a user without groups, who would keep the last role for ever |
| Only stop revoking | A user whose first login goes through the other provider would never get the restricted role |
| Ask the directory during a token's login | A token would give the roles of a locked directory account, and the reverse direction has no such query |

**Test.** `ExternalSessionTest`. `SingleSignOnTest.groupOfOneProviderGivesNoRoleOfTheOther` had asserted the wrong revocation; a second user now checks that direction.

**Cost.** A restricted role with groups of both providers needs a manual `REVOKE`. A role of one provider stays until the next login through that provider.
