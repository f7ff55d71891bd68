# security-710: `scanned_byte_count` confirmed a guess of a hidden column's value

**Found by** a model tester of access control.

**Symptom.** A role with `UPDATE` but not `SELECT` on a column wrote a guess, rewrote that file, and saw a smaller compressed size for the right one.

**Cause.** Counters were withheld only behind a barrier, and the rewrite of a file has none.

**Fix.** A plan that scans and writes a table with a column that the role may not read counts as having a barrier.

**Cost.** Such roles see no counters of those statements.

**Test.** `AccessPathTest.countersOfARewriteOfUnreadableColumnsAreWithheld`.
