# answer-927: a policy on its table's whole row cannot be dumped after a rename

**Found by** a model tester of the fixes to stored definitions.

**Symptom.** `USING (ok(to_json(t)))` failed `pg_dump` after `ALTER TABLE t RENAME`.

**Cause.** Only an alias renamed a bare reference to a row, and a policy has none.

**Fix.** The style `QUALIFIED` prints it as `name.*`.

**Test.** `StoredDefinitionTest.changeAndRestoreKeepTheRows`.
