# One read set

**Problem.** A commit had four kinds of verification, each with its own record and a case in every switch over `Change`. The
transaction kept them in three collections with two savepoint marks. Keys, deletion vectors, policies and rollups would each have
added another.

| Option | Result |
|---|---|
| A new change that holds the whole set, at feature level 6 | Saves one byte per key, but the old encoders must stay for the rolling upgrade, and the decoders for replay |
| Plain equality of values for every key | Needs a hash of the rows that compaction preserves. A gained privilege and a plain rename under an append would become conflicts |
| One `Change.Verify(key, expectedValue)` over a sealed `ReadKey`, encoded with the four existing tags | Chosen. No stored byte changes, so it needs no level |

`ReadSet` holds the keys in one ordered set with one mark. `DefinitionChecks` and `RemovalChecks` have no state of their own between
changes, and only choose keys. `ReadVerifier` computes and compares the values.

**What is not a key.** `FirstReads` and `WriteBackChecks` compare the snapshot of a transaction's first read with that of a later
statement, and fail that statement. As keys they would be compared at the commit too, and would fail transactions that commit
today: one that has already written its rows does not depend on the positions of columns.

The verifications of definitions precede those of rows. The first failure decides the error, and only a conflict of definitions
lets the server execute a single statement again.

**Checked.** Of 1,089 pairs of concurrent transactions, one matches no serial order: `REVOKE ... ON ALL TABLES` beside `CREATE TABLE`, which was documented, and later fixed as [security-1487](bugs/security-1487-new-table-misses-revoke.md).
