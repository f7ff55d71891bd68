# A backup that restores

## The problem

A backup held only metadata. Compaction replaces the files of an append-only table within minutes and deletes them after
the grace period, so a backup was unreadable after about two hours, even with all disks intact.

## Beside compaction

| Option | Why not |
|---|---|
| Pin a version in the catalog | Needs a lease or an operator to release the pin of a crashed command, and holds all garbage for as long as the first backup takes |
| Rely on the grace period | A first backup of a large cluster takes longer |
| Hard-link all files first | Leaves links behind after a crash, and needs every holder at one moment |

Chosen: no pin. If a file has gone, the command reads the current version and copies what that adds. Each round is
shorter than the last, since it copies only what was written meanwhile. The archive is written last.

Files are named by id and checksum. A restored cluster and its original can hand out the same id, and may share a directory.

## Restoring

Replaying the objects as DDL into a running cluster would have to reproduce ids, dropped columns, column mappings, labels
and every field that is added later. Seeding the catalog keeps all of them.

The first design rewrote every restored state for new workers, without witnesses. For the cluster's own workers that is
wrong: the catalog would serve the backup at once, although a stopped witness has later commits. So there are two forms.
The plain one seeds the state unchanged, and the recovery rule decides. `--new-cluster` clears the workers, and gives each
replica set one removed member, `(backup)`, which makes the ordinary repair place it.

Neither has copy logic of its own. A repair that finds no worker with a file asks the catalog replicas for the path that
they were restored from. Sets without a member wait until no worker has appeared for 3 s; otherwise the first worker
to start would get all of them.

A three-worker cluster has one replica set, and a set moves as a whole, so the first version restored such a backup onto three
workers of any larger cluster. A backup with fewer than 256 sets now has its files dealt out to that many.
