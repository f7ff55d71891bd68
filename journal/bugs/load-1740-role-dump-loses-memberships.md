# load-1740: a dump of the roles restored no membership

**Found by** a model tester of the operator's tools. Release 0.5 has it too.

**Symptom.** The documented `pg_dumpall --roles-only` writes `GRANT analysts TO kim GRANTED BY admin`. Each such line failed with 42601, so psql restored the roles without their memberships.

**Cause.** The parser did not know `GRANTED BY`.

**Fix.** The `GRANT` of a role accepts the clause and ignores its name. A membership records no grantor, and the statement needs the rights of the current role as before.

**Test.** `ToolSupportTest.dumpOfRolesRestoresMemberships`, which failed before the fix.

**Cost.** None.
