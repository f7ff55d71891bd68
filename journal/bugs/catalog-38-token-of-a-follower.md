# catalog-38: the token of a failed follower permitted a second first start

**Found by** a model developer, as a remainder of [catalog-21](catalog-21-second-first-start.md).

**Symptom.** A follower of a restored cluster failed just before it applied the first witnesses, and so kept its token. Later its disk started beside two empty replicas and an empty worker, and served the backup's state as a second history.

**Cause.** Each replica deleted only its own token.

**Fix.** Before a replica deletes its token, and so before the first commit, it puts a marker beside every other token in the directory. The marker names a hash of the replicas' addresses, and voids the token only for that group.

| Option | Why not |
|---|---|
| Delete all tokens | A second cluster that is being restored from the same backup would lose its own |
| Require the tokens of all replicas | A restore onto fewer replicas, which works today, would wait |

**Test.** `FirstStartTokenTest`, on real replicas. The image served before the fix. A second case starts two clusters from one directory. There is no original script.

**Cost.** Empty marker files in `first-starts`, which a later first start deletes once their tokens are gone. A second cluster with the same addresses, restored before the first one's start, needs `bootstrap`.
