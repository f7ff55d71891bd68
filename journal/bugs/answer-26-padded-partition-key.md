# answer-26: DROP PARTITION deleted rows that its condition excludes, if the key was bpchar

**Found by** a model tester of answers. With the key `'NO '`, `DROP PARTITION (code <> 'NO')` deleted its rows, and `INSERT OVERWRITE` with `'NO'` kept them.

**Cause.** `bpchar` without a length keeps its trailing spaces, and the catalog compared partition keys with them.

**Fix.** From feature level 4, `PaddedKeySelector` compares such keys without their padding, for drops, overwrites and their conflict checks. Below it, such a
`DROP PARTITION` is refused. Stripping the key at the write would change the stored value, and leave existing tables wrong.

**What stays.** `SHOW PARTITIONS` lists each spelling of a key. Until level 4, an overwrite keeps the other spellings.

**Test.** `DefinitionTest.partitionKeyOfBpcharComparesWithoutItsPadding`; three of its five cases fail without the fix. The tester's script passes.

**Cost.** A removal on such a table tests every file.
