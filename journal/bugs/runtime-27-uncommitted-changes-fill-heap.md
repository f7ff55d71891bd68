# runtime-27: uncommitted changes filled the heap

**Found by** a model that compared the holders of memory with `docs/memory.md`.

**Symptom.** One transaction that replaced a comment of 64 KiB some thousand times, or many idle transactions with 4 MiB of changes each, ended in
"GC overhead limit exceeded" on a heap of 512 MiB.

**Cause.** A transaction keeps every change until its end. The limits on definitions count only the result, the limit of a commit applies only at the commit, and no quota
counted the changes.

**Fix.** They are charged to the new quota `transactions`, half of the pool. Beyond it, a writing statement is refused with 53200 before it starts, if its transaction
holds more than 256 KiB. The smaller quota of the sessions was rejected: it would refuse loads of some 100,000 files that commit today. `COMMIT` is never refused
(see [runtime-23](runtime-23-quota-refused-commit.md)), and neither is a statement outside a transaction block that is the first of its transaction.

**Test.** `StatementLimitsTest.uncommittedChangesStayWithinTheirQuota`, whose two cases failed as above.

**A regression.** A model tester of this fix had the first `INSERT` of a block refused, because its 78 kB of text counted as a change. The text of a statement that writes rows no longer counts; both cases of the test failed before.
That tester's other finds are [runtime-31](runtime-31-inexact-transaction-charges.md).

**Cost.** Changes other than new files are encoded once more, for their size, unless they commit with their statement. A large idle transaction makes other
large ones fail. The first statement of each transaction can exceed the quota by its own files.
