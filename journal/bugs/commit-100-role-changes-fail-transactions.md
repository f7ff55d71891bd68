# Role administration failed transactions that had lost nothing

**Symptom.** `GRANT readers TO analyst` failed the analyst's open `UPDATE` at `COMMIT`. `ALTER TABLE unrelated OWNER TO x` failed
every `REPEATABLE READ` transaction of an ordinary role. Both gave 40001.

**Cause.** Both checks tested for a difference, where the promise is about a loss. The commit compared a hash of all inherited
roles. `Revocations` compared whole `Role` records and all owner ids, so a new password or setting failed the transaction too.

**Fix.** A commit verifies one `MEMBERSHIP` key per inherited role. The old hash stays for replay, for superusers, and below feature
level 6. `Revocations` compares what the role can do in the two snapshots.

The coarse comparison had covered three real losses by accident, which are now explicit: `NOLOGIN`; a lowered limit, because a
statement takes its limits from the pinned role; and a view that passes to an owner who cannot read its sources.

**Test.** `RoleConflictTest`.
