# An audit record that commits with its change

**Problem.** After a denied read, a `GRANT`, a `DROP TABLE` and 520 further queries, no trace of them was left. The [spool of the system logs](durable-query-history.md) loses a
worker's last seconds in a crash, and cannot know the outcome of a commit whose response was lost.

| Option for the record of a change | Why not, or why |
|---|---|
| Spool it before the commit, with fsync | A record without its change after a crash, and none after the loss of the disk |
| Add a row to the log's table in the same transaction | Exact, but each `GRANT` writes a replicated Parquet file, and a `REVOKE` fails when disks are full |
| Derive it from the catalog's log | The log has no text or address, and snapshots truncate it |
| A cluster extension that commits append to | They would conflict, or need a new kind of change |
| **A catalog object in the same commit** | Chosen. The collector drops the object in the commit that loads its rows, so two collectors cannot both load it |

The system table is the union of the loaded rows and the objects of the same snapshot, so a change and its record become visible together.
Logins and denials use the spool, since a login must work without the catalog.

**Which statements.** A list of audited statements would miss each new one. `StatementAudit` instead records every statement that adds a permanent change, except the few that write rows.
It ignores `AddFiles`, since any statement can flush the buffer of an earlier `INSERT`.

**The size limit.** The objects count toward the limit of the definitions; otherwise a loop of `COMMENT` statements could fill every heap between two rounds. A record can be larger than
the view that its statement drops, which would have made a full catalog impossible to empty. A commit that shrinks the definitions therefore passes whatever its record takes.

**Cost.** The median of 300 `GRANT` and `REVOKE` statements was 17.8 ms with the log and 16.9 ms without, alternating between two clusters of three workers at a load average of 35.
A backup restored all records, including that of a change made just before it.

**Tests.** `AuditLogTest` kills all nodes under a stream of `CREATE ROLE`, and compares roles and records. The clusters of other tests do not record, since they count files and versions.
`-Dnyala.auditLogDays=30` makes them; `TransactionPairTest`, `PrivilegeTest` and `QueryHistoryTest` passed once with it.
