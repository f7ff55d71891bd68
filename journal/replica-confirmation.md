# A replica counts only when its worker has confirmed it

## The problem

The metadata lists where a file should be, and every decision treated "listed and running" as "present". Two schedules,
derived from the code, lost acknowledged rows with default settings:

- Two of three holders return with empty disks while the third is stopped. `live_replica_count` said 2, so `node remove`
  retired the only real copy.
- All three holders get new disks, one after another, during an open transaction. No worker can miss a file that the
  metadata does not list yet, so `nyala_damaged_replicas` stayed 0, and COMMIT acknowledged a file without a replica.

Reading the code for more of the kind found four others:

| Schedule | Effect |
|---|---|
| `ReplicaSetMover` retries its commit after a concurrent write, and skips the files that it has copied. The target was wiped, or has applied an older release, in between | The set changes to a member that lacks files. The catalog touches the set on a purge exactly to force a new check, and the retry defeated that |
| A worker leaves a set, the members then lose a file, and the grace period ends | The last copy is deleted |
| An import's fsync fails, and the user repeats the import | Linux reports a write-back error once, so the second fsync succeeds, and the checksum is read from the page cache |
| A three-member set shrinks to two | The member that leaves may be the only one that is no hard link to an import's source |

## Options

**For scans and `system.files`.** Asking per query adds a round to every read. Putting the missing files into the
membership topic would make the health service part of the read path. Chosen: each worker subscribes to each other over
the control connection that is open anyway. A report is a flag and at most 1,024 file ids, sent only on a change, and it is
void once the connection closes, so it cannot outlive a restart and needs no sequence numbers. Reporting incomplete replica
sets instead of files was considered; one lost file would then show a whole set as lost.

**For COMMIT.** Asking every holder costs each commit a round trip, and a frozen holder 7 s. A holder whose incarnation is
the one from before the write began has already confirmed with its fsync, so only the others are asked. The common commit
sends no further message.

The first version only refused such a commit. That loses nothing, but a long load could never survive a rolling
replacement of disks. The coordinator now also follows the files of its open transactions, and has a restarted holder
fetch them within a second.

**For moves.** No check before a commit can be atomic with it: the target may be wiped right after it answers. So the
protection is at the deletion. A worker that has left a set deletes its copies only after two members have confirmed
theirs, and offers itself as a source. The check before the commit, and the pin that keeps a joining worker from applying
an older release, only shorten the time with fewer replicas; that is why the pin may have a timeout.

One request serves all of these: "hold these files, and fetch what you lack from those workers". A confirmation compares
sizes and the list of suspect replicas. Reading the content would read a worker's whole volume for one `node remove`.

## Reclaiming files after lost metadata

A worker that lost its metadata never sees the deletion records that it missed. "Delete what the snapshot lacks" is unsafe
after a restored backup or with another cluster's disk. A file of a *closed* write that is neither live nor retired must
have had a record, and the lineage of epochs keeps the write ids of a lost history from ever counting as closed. The
directory's `owner` file covers a `files` directory that came from another cluster without its metadata. Its cost: files
that were there before the first start of this release are never reclaimed.

An earlier idea, to store the last commit id beside the files and look it up after the loss, fails for the case that
matters: a worker that was away for more than 32,000 commits.

## Imports

Making the source read-only does not stop its owner or root. Copying every replica triples the writes of an import. One
holder copies, and a file that is on only one worker needs no local copy, since two others fetch it anyway.

With `MOVE`, deleting the sources after the commit leaves a window in which an acknowledged import can be overwritten, and a
crash leaves it open. So the sources are renamed into a hidden directory before the commit, verified again there, and
returned if the write aborts. The abort is asynchronous, and a retry right after ROLLBACK would list a partly returned
tree; a listing therefore waits for such a write.
