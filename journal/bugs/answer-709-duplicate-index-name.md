# answer-709: SET SCHEMA and UNDROP duplicate the name of a rollup or index

**Found by** a model tester of clients.

**Symptom.** Two indexes or rollups of one schema had one name, and the restore of its dump omitted one.

**Cause.** Only `CREATE` checked the name, in its own snapshot. The catalog's scope of these names is the table.

**Fix.** `SET SCHEMA` and `UNDROP` refuse with 42P07. From feature level 7 these statements and `CREATE` verify the name at the commit, by the key `TABLE_OBJECT_NAME`.

**Cost.** `SET SCHEMA` also verifies that the table has gained no index or rollup. An automatic rollup that is added or dropped during its transaction therefore fails that with 40001.

**Test.** `StoredDefinitionTest.changeThatWouldBreakADefinitionIsRefused` and `concurrentChangesDoNotBothCommit`.
