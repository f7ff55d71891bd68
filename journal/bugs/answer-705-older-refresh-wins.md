# answer-705: an older refresh overwrites a newer, empty one

**Found by** a model tester of derived data.

**Symptom.** A refresh that found no rows in an empty view was acknowledged. An earlier one then committed its stale rows.

**Cause.** Refreshes conflicted through the files that they added and removed, and this one had none.

**Fix.** Each refresh increments extension 61, and requires its previous value. Release 0.5 keeps unknown extensions and checks that value, so this needs no feature level. Labels ignore the count.

**Limit.** A refresh through a worker of 0.5 does not count.

**Test.** `MaterializedStateTest`.
