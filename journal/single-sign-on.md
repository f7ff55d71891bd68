# Logins through LDAP and OIDC, and delegated role administration

**Problem.** 400 analysts needed 400 passwords that never expired, and a help desk that was a superuser.

**Libraries.** UnboundID's LDAP SDK has filter escaping, failover, host name verification and an in-memory server for tests. Nimbus JOSE verifies tokens and caches the issuer's keys.
Only these in-process servers were tested, not OpenLDAP, Active Directory or a hosted issuer.

**Protocol.** A token travels as a cleartext password, which every driver supports. `OAUTHBEARER` needs libpq 18. The server must choose between SCRAM and cleartext before it sees a credential, so the choice reveals
which names are local. Asking everybody for cleartext would hide that, but would send the administrator's password to the server and lose channel binding.

| Where memberships from groups live | Why not, or why |
|---|---|
| In the session | No commit at login, but views, policies, resource groups and commit checks all read memberships from the snapshot |
| A periodic copy of the directory | Impossible for tokens |
| **Ordinary memberships, corrected at each login** | Chosen. A login commits only after a change, and that change is audited |

The mapping is an attribute of the role, not a daemon setting. Workers with different settings would otherwise grant and revoke in turn.

**Details.** A directory matches `KIM` and `kim ` too, and each spelling would have become a role that `NOLOGIN` on `kim` does not block; only the stored value in lower case logs in. An external user
cannot set a password, which would outlast the account. Groups are compared by their whole distinguished name, since whoever may create a group anywhere can choose its `cn`.

**CREATEROLE.** In PostgreSQL 15 it grants any role but a superuser, so a help desk could give itself the owner of every table. Nyala follows version 16: it takes the `ADMIN` option on the role. It also refuses
a role that can `SET ROLE` to a superuser, since resetting that password would be the same as being one.
