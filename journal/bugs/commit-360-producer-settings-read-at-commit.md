# commit-360: a producer's settings were read only at the commit

It came with producers, and was in no release.

**Symptom.** `SET producer_sequence = 1; INSERT ...; SET producer_sequence = 2; INSERT ...` in one query message or pipeline is one transaction,
and it had the last number only. A retry of 1 that was sent together with 2 stored its rows twice. A new write of one producer, sent together with
a retry of another, was acknowledged and skipped. A `RESET` after the write, as a connection pool may send, left the number unrecorded.

**Fix.** The first permanent write that has both settings determines the transaction's number, and a write under another one fails with 55000.
Recording several numbers in one commit was the alternative, but a transaction with one repeated and one new number could then be neither applied nor skipped.

**Test.** Two tests of `ProducerTest` failed before the fix. The third covers the sequences of statements that must stay valid.
