# answer-9: duplicate JSON keys and a negative `LIMIT` (open)

**Found by** a model tester of answers.

**Symptom.** `json #>>` follows only the last of duplicate keys, so it can return NULL where PostgreSQL finds a value. A negative correlated `LIMIT` raises no error.

**Cause.** The cause was not examined.

**Not attempted.**

**Test.** `OpenAnswerBugsTest` has the JSON case.
