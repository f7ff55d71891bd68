# Catalog objects

**Problem.** Rollups, indexes, policies, functions and resource groups all need a named definition with conflict checks, an owner, undo
and backup. Views have those through cases in about 15 classes.

| Option | Result |
|---|---|
| A record, changes and a root section per kind | Typed, but five times those 15 edits, and each validation is frozen by replay |
| An `Extension` of the parent that holds all its objects | No new format, but two creations on one table conflict, there are no ids for grants, and the catalog cannot refuse the drop of a used column |
| One record with an opaque definition | Chosen. The catalog enforces only what the kinds share, so a definition's format can change without affecting replay |

An object of a table has no owner or grants of its own, as an index or a policy in PostgreSQL. A dropped table's undo entry so needs only
the objects. An external table is no catalog object: it must be a relation to be resolved by name and used by views.
