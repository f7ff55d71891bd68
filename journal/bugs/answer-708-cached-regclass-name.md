# answer-708: the query cache returns a former name

**Found by** a model tester of derived data.

**Symptom.** `json_agg(o::regclass)` had the table's former name after a rename, also as a window call.

**Cause.** `Cacheability` tested scalar expressions only.

**Fix.** An aggregate or window call on an object name is not cached.

**Test.** `CachedNameTest`.
