# security-2002: an LDAP user in 501 groups cannot log in

**Found by** a model reviewer of the assumptions about outside services, at a268d96c.

**Cause.** The login fetched all groups of the user, and OpenLDAP returns at most 500 entries. It also connected only to the first address of a server's name.

**Fix.** The filter also requires the first component of a mapped group's name, 100 groups per search. `LdapServers` tries each address.

| Option | Why not |
|---|---|
| Paged results | OpenLDAP applies the same limit to the sum of the pages by default |
| One search with base scope per mapped group | A round trip for each |
| `entryDN` or `distinguishedName` in the filter | Each exists only in some servers |

**Test.** `ExternalSessionTest.userMayBeInMoreGroupsThanASearchReturns` and `LdapServersTest`.
