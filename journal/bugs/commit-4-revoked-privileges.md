# commit-4: an open transaction kept revoked privileges

**Found by** a model tester of access. A former owner's uncommitted `OWNER TO` or `GRANT` was applied to each later snapshot, so its
statements read a table that had been taken from it, and its commit took the table back.

**Cause.** Rights were checked once, when the statement ran.

**Fix.** Each change other than an append verifies the session's and the current role, and the current role's rights to its target and
schema ([commit-1](commit-1-verified-definitions.md)). A gained privilege is no conflict. Every later statement checks them again.

**Tests.** `DefinitionConflictTest.pendingChangeOfAFormerOwnerGrantsNothingToLaterStatements`, and the pairs with `TAKE_TABLE` and
`DEMOTE_OPERATOR` in `TransactionPairTest`, failed before the fix. `open_transaction_overrides_revocation.py` passes.

**Cost.** Any change of the memberships of a role that is no superuser makes its open changes fail with 40001. An append that was
permitted when it ran still commits after a `REVOKE`, as in PostgreSQL.
