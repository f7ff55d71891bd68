# Mapped roles reached principals that no provider had put in their groups

A role with `CREATEROLE` created `bob` and granted it to itself. Once a superuser made `bob` external, his next login granted him a mapped superuser role, which the creator could then assume. The check that only
superusers grant such roles had run before the mapping applied.

An external user now has no members. `ALTER ROLE`, `GRANT` and each login check that; the login's check covers concurrent transactions. Making a role external also clears its `ADMIN` options. Revoking the
members silently was rejected, since it would hide that someone else has controlled the role.

LDAP and OIDC also shared one namespace of groups, so a token's claim `cn=admins,...` matched the directory's group. A distinguished name now matches a claim only with the prefix `oidc:`. Requiring a prefix on every entry
would have invalidated existing mappings. `SingleSignOnTest` covers both.
