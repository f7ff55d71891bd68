# Error kinds

**Problem.** About 45 conditions compared an error's SQLSTATE, and five classes had a set of their own. A change of a code for the sake of
clients could so change retries, repair or compaction unnoticed.

| Option | Result |
|---|---|
| An exception class per cause | Most of these errors cross an RPC, which keeps only the SQLSTATE, the message and the hint |
| A second code in `ErrorResponse`, `CommitResponse` and `Failure` | Peers of `6e1d1183` send none, so every caller would need the SQLSTATE as a fallback during an upgrade |
| `ErrorKind`, one table from causes to SQLSTATEs | Chosen. Behavior is unchanged, and the table shows which codes have an internal meaning |

**Limit.** Two errors with the same SQLSTATE have the same kinds. `Conflicts.isDefinitionConflict` therefore still reads the message.
A second code on the wire would change only that and `NyalaException.hasKind`, once `6e1d1183` is no longer a supported peer.
