# security-1485: a cut-off worker accepts a superuser's former password (open)

**Found by** a model reviewer of the promises, as the remainder of [security-6](security-6-stale-authorization.md).

**Symptom.** A worker that missed `ALTER ROLE ... PASSWORD`, and reaches neither the catalog nor a read quorum of witnesses, accepts the former password of a superuser or of a role with a stored `allow_stale_reads`.
That session can read the worker's data with `allow_stale_reads`. It cannot commit.

**Why no fix keeps access in an outage.** This is the pair of runs of [catalog-1481](catalog-1481-reads-need-a-quorum.md), with the new password as the commit of run B. Its test shows that the worker has the same state and messages in both.
In run A the manual promises that a superuser logs in, to inspect the outage and to read with `allow_stale_reads`. In run B the same login must fail.

| Option | Why not |
|---|---|
| Refuse superusers too | Closes it, and removes that documented access |
| Accept a password only for some time after the last contact | The same removal for a longer outage, and the same leak until then |
| Acknowledge a new password only once every worker has it | One stopped worker would block the change of a leaked password |

**Narrowed in 0.7.** The claim that such a session cannot commit held only during the partition: it stayed open afterwards, as a superuser's. Now:

- `StaleLoginCheck` keeps a request at the fence, and ends the session at once if the first verified snapshot has another password. A statement that waits at the same fence races with that.
- A superuser's SQL login from beyond loopback needs verified metadata, unless the role has a stored `allow_stale_reads`. The web page stays open, since it reads only system tables and compares the password at each request.

`MetadataVisibilityTest.sessionWithAFormerPasswordEndsWithTheOutage` and `AuthenticatorTest` cover these.

**Test.** `MetadataVisibilityTest.cutOffWorkerRefusesTheFormerPasswordOfASuperuser`, an expected failure.
