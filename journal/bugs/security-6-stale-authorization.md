# security-6: a cut-off worker honoured revoked grants and old passwords

**Found by** a model reviewer of the promises. The manual stated it as a limit.

**Cause.** Any session could set `allow_stale_reads`, and every login used the local metadata if the fence took more than 1 s. That
metadata also holds the grants and the passwords.

**Fix.** `StaleAccess` lets unverified metadata authorize only a superuser, or a role for which a superuser has stored
`allow_stale_reads`. Logins, web requests and statements share it. A login checks it after the password, so a client without
one learns nothing about the role.

**What remains.** A cut-off worker cannot learn of a change, so it must refuse a role or risk that. For superusers it takes the risk,
because they need the web page and the system tables in exactly this outage. A value that a role stored for itself
under an earlier release counts as consent; the changelog says how to find those.

**Test.** `MetadataVisibilityTest`. Before the fix, the ordinary role read the table.

**Cost.** While the catalog and a read quorum of witnesses are both unreachable, other roles cannot log in or use `allow_stale_reads`.
