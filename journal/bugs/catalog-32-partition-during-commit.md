# catalog-32: the two sides of a partition disagree about an unacknowledged commit (open)

**Found by** a model tester with a history checker.

**Symptom.** A partition separated the catalog and one worker from the two other witnesses, just after these had the delta of a commit. The writer got 40003. Queries on the two returned the commit, and
later queries of other sessions on the third did not, until the partition ended. Nothing was lost.

**Cause.** The witnesses' side completes the commit by itself. The leader does not know that, and offers its last stable version.

**Why no fix keeps both sides reading.** The catalog's side has the same disks and messages in two runs: the delta has reached the witnesses, or it has not. The witnesses' side must read in both, since to it the catalog is merely down.
It returns the commit in the first run, where that may have been acknowledged, and cannot in the second. So either answer on the catalog's side contradicts one run. Release `6b86ebf8` returned the commit there, which passes the tester's script,
but contradicts the second run and could lose what was read. More phases only move the last message that the partition can drop.

The remaining choice is to fail on the catalog's side. With running loaders a commit is nearly always pending when witnesses are lost, so that would stop all reads whenever half of them is down, such as one of two workers. That
is promised to work, and was itself a [bug](catalog-23-blocked-witness-disk.md). Agreement of different sessions on an unacknowledged commit was promised by no release.

**Change.** The fix of [catalog-4](catalog-4-query-sees-lost-commit.md) had added "a commit that a query has seen counts as acknowledged" to the guarantees. That claimed too much: such a commit is never lost, and the session never goes back.
`docs/metadata.md` describes the case.

**Test.** The scenario `COMMIT_BECOMES_STABLE_BEHIND_A_PARTITION`: both sides read, the session that has seen the commit is refused on the other side, and the commit survives. It passed without a change. `KnownRecoveryBugsTest` has the read of another session.

**Original script.** `later_query_misses_commit_that_was_read.py` was not run again; the behavior is unchanged.

## Second attempt: it stays a limit

| | Run A | Run B |
|---|---|---|
| Two of three witnesses, just after they get the delta | Freeze | Are cut off, complete the commit and read it |
| The catalog and the third worker | Same state and messages | Same state and messages |
| What is promised | Reads work through the catalog when half or more of the witnesses are down (`docs/metadata.md`) | The witnesses' side reads, since to it the catalog is down (P5), and shows the commit, since it may have been acknowledged (P2) |

`IndistinguishableRunsTest` runs both, and finds equal counts of messages by sender and type on the catalog's side. That side cannot show the commit either: in a third run with the same messages the delta never left, and the witnesses read without it.

P2 outranks P5, but P2 is not at stake: the catalog's side has every acknowledged commit, and P3 holds for each session. Waiting there would buy agreement on an unacknowledged commit, and cost all reads of the cluster in run A until the witnesses or an operator return.

| Option | Why not |
|---|---|
| Wait on the catalog's side, and ping the witnesses before each append so that a commit is rarely pending | The window shrinks from the seconds of failure detection to the milliseconds of a commit, which is the window of this bug too. Within it a crash would stop all reads, where now only a partition has any effect |
| Witnesses show a commit only once the leader has marked it as stable | The mark is then the message that the partition drops |
| Wait on the witnesses' side | A catalog that crashes during a commit would stop all reads, against P5 |
