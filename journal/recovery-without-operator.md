# Recovering without an operator

**Problem.** Two situations within the fault budget stopped writes until an operator erased disks, and the history checker and the
simulation acted as that operator ([history-checker.md](history-checker.md#defects)).

## Empty replicas beside a foreign one

To Raft, one foreign and two empty disks are the foreign cluster after the loss of two disks. The workers know better.

| Option | Result |
|---|---|
| Take the id of the first worker that connects | A foreign worker would capture a replica beside two intact ones |
| Follow any peer, and take the id only once a leader serves | The foreign log then spreads without its id, and can overwrite an intact replica that returns |
| Follow a peer only if witnesses or both peers confirm its id | `DiskRulesTest` failed: one intact replica, with all other disks empty, could no longer rebuild the cluster |
| Also follow it if all connected workers are empty | Seed 503,014 of the simulation started one empty worker before the intact ones |
| **Also follow it if most of its own witnesses are empty** | Chosen. A restarted replica has not applied its log, so it keeps their names in a small file |

Reading the code for this found a third route: an empty worker copied the metadata of any peer while the catalog was down, also of
a foreign one. It now copies only from a peer that has caught up, which a foreign worker cannot do. The cost: while the cluster
waits, an empty worker opens no SQL port. `one_lost_disk_loses_sync_commits.py` found that `cluster start-node` then timed out; it now
returns after 30 s with a warning.

Two foreign replicas are a majority, and remain an operator's problem.

## An old disk that forks the catalog

A recovery lost an unacknowledged commit, and an old disk brought it back. If that replica returned as a follower, it set its log
aside and the cluster went on. If it won the election, the cluster waited. The outcome should not depend on the election.

| Option | Why not, or why |
|---|---|
| Always take the history of a read quorum of witnesses | They may have copied an unacknowledged branch from one worker, while the catalog has acknowledged commits without sync. It would also undo `recover --without` |
| Take the higher epoch | Rank says nothing about containment |
| **Go on only if the commits lie in an epoch that the other history has ended** | The recovery that ended it had evidence, or an operator's command, so no new choice is made |

Such disks count as empty, which is the weakest evidence short of silence, and only if no state satisfies the rule otherwise. The
leader archives its side and raises an alert. If both sides have an epoch of their own, nothing shows which recovery came later,
and an operator still chooses.

The simulation still acts as the operator for halted workers, forks with an epoch on each side, and a foreign majority. With that, 20,000 seeded
schedules from seed 500,000 pass. A counting run of the same seeds wiped a halted worker 7 times, and never a forked catalog.
