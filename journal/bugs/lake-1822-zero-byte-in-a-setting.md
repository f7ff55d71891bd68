# lake-1822: a zero byte of an external table reached settings and the query history

**Found by** a model developer, as the lead of [lake-1604](lake-1604-kept-zero-byte-fails-large-change.md). Release 0.5 has it.

**Symptom.** After `set_config` of such a value, an `INSERT` of `current_setting` stored it. As `application_name` it was stored in the query history.

**Cause.** Only a statement that reads an external table validates its text, and a setting outlives its statement. So does an error message that quotes the value.

**Fix.** A setting refuses a zero byte with 22021. The history replaces one in an error message by a space, as the client gets it. 19 other statements, with subqueries, partition keys, temporary tables and escapes, stored none.

**Cost.** None. The test of lake-1604 used this path, and now edits an imported replica instead.

**Test.** `ForeignValuesTest.zeroByteReachesNoSettingAndNoQueryHistory`, which failed before, at its first `set_config`.
