# The leads of access control and load labels in 0.6

Models found and tried all of these.

## Bugs

| Lead | Bug |
|---|---|
| The discovery document's issuer | [security-1060](bugs/security-1060-discovery-issuer-not-compared.md) |
| An escaped semicolon in `external_groups` | [security-1061](bugs/security-1061-escaped-semicolon-splits-group.md) |
| A login beside `RESET external_groups` | [security-1062](bugs/security-1062-login-follows-reset.md) |
| `has_load_label` and `producer_sequence` in a view | [security-1063](bugs/security-1063-view-shows-labels-and-producers.md) |
| Two audit records of a denied `DECLARE` | [security-1064](bugs/security-1064-denied-cursor-audited-twice.md) |
| An upsert's proposed row, and its `WHERE false` | [security-1065](bugs/security-1065-upsert-differs-from-postgres.md) |
| The ownership of a function under `REPEATABLE READ` | [security-1066](bugs/security-1066-repeatable-read-keeps-function.md) |
| A collector that is cut off from the catalog | [operations-1067](bugs/operations-1067-cut-off-collector-delays-logs.md) |
| `HiddenRows` ignores the query history | Closed by [security-712](bugs/security-712-run-time-reveals-bounds.md): a role's conditions no longer reach that scan, so no counter depends on other roles' bounds. `AccessPathTest.conditionsOfAReaderSkipNoQueryHistory` |
| A plan that depends on the distinct counts of hidden rows | [security-1440](bugs/security-1440-estimates-reveal-hidden-values.md) |
| 22012 instead of 42501 from an upsert | [security-1441](bugs/security-1441-assignment-precedes-policy.md) |
| A token's `typ`, a denial at Bind, `CONNECTION LIMIT` | [security-718](bugs/security-718-audit-and-limit-gaps.md) |
| An external schema that creates a table again | [security-716](bugs/security-716-schema-refresh-drops-policies.md) |

## No bug

| Lead | Reason |
|---|---|
| A role with only `INSERT` confirms another role's load | Reproduced: 42710 for a wrong row, and `INSERT 0 0` for the right one. It follows from the documented rule that any role may repeat a load, which is skipped only if its rows are equal. The role must guess the label and every row. A digest per role would refuse those repetitions, and each one of a label of 0.5. The docs now state it |
| A label that 0.5 recorded beside an automatic rollup | By reading only. A label stores the hashes of generated effects, and the description of a new table is not one. A repetition computes both sides anew, without automatic rollups |
| Rollup builds run outside their owner's resource group | A group limits the statements of sessions. A build belongs to a table, follows any role's writes, and has limits of its own on memory, time and threads. The docs now say so |
| `REFRESH TABLE` and `REFRESH SCHEMA` after 40003 | By reading only. `WriteBarrier` now lists every kind of statement, and these pass it |
| Policies across backup and restore | A permissive policy with a subquery, a restrictive one and a column grant gave a role the same rows and errors after a restore |
| S3 locations | On a local MinIO with `s3://lake/open` allowed, a sibling prefix, another bucket, the parent and `..` were refused. `%2e%2e` is a literal key |

## Directories and issuers

One worker, two OpenLDAP servers with `ldaps`, and an issuer, all on loopback. Each case ran once, and behaved as [documented](../docs/single-sign-on.md#encryption-and-outages).

| Fault | Login |
|---|---|
| None; a wrong password | Succeeds; is refused |
| The first server is killed; paused | Succeeds at once; after 5.1 s |
| Both are killed; paused | Fails as an outage at once; after 10.0 s |
| The first has an expired or untrusted certificate, or one for another name | Succeeds through the second, and fails as an outage without it |
| The first lacks the user | Is refused. Its answer counts, so a stale server cannot be outvoted |
| The issuer answers 503 or HTML, or is silent, before the first login | Fails as an outage, within 5.0 s, and succeeds as soon as the issuer is back |
| It is silent once the keys are cached | Succeeds at once. When the cache expired after 5 minutes, four concurrent logins succeeded after 5.0 s, and the next at once |
| Tokens with an unknown key arrive during the outage | They fail, and valid tokens still succeed |

The end of the 8 hours of tolerance was not tried. A worker reads `jwks_uri` once, so an issuer that moves it needs a restart of the workers.

## Removals in a mixed cluster

A model tester's run with workers of 0.5 and 0.6 lost five denials of two removed workers. This was repeated on four workers, with five denials on the last one just before its removal. Each case ran once.

| Upgraded to 0.6 | Denials kept |
|---|--:|
| Only the coordinator of the removal | 0 |
| Only the removed worker, which logs a warning | 0 |
| The removed worker and one other | 5 |

So it is [security-711](bugs/security-711-removal-loses-audit-records.md) of release 0.5, whose fix needs the new release on both ends of the handover. No change in 0.6 can close the first two cases: a worker of 0.5 serves only the records that it has written, every 5 s,
and exits without waiting. A removed worker cannot commit, and a collector of 0.5 skips it. A delay before the removal would keep only the records from before that delay, as stopping the worker's clients does. The docs of the audit log now say so.
