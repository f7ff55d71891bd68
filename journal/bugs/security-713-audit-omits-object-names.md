# security-713: `object_names` lacked objects that a change names

**Found by** a model tester of access control.

**Symptom.** The documented query missed the policies of its table, `IMPORT FILES ... MOVE`, and the granted role of a membership.

**Cause.** A record had one id per change, and skipped all added files, which may be an earlier statement's buffered rows.

**Fix.** It also has the table of a catalog object, both roles of a membership, and the table to which an import adds files.

**Cost.** None. Earlier records stay as they are.

**Test.** `AccessPathTest.auditRecordNamesEveryObjectOfAChange`.
