# One enumeration of stored files

## Problem

Ten classes walked manifests to find the files that a worker must keep, copy, verify, back up or delete. Each assumed that an entry is exactly one
stored file with the entry's id, and most had a second path for retired files. Temporary tables had a repair loop of their own.
Deletion vectors and external tables both break that assumption, and a missed place loses data: reclamation deletes every file that it does not find.

## Design

| Class | Job |
|---|---|
| `ManifestFiles` | The only mapping from a manifest's entries to the files that Nyala stores |
| `FileReferences` | The pass over a snapshot, for backups. Repair, the inventory, deletion and removal now use the [file index](file-index.md) |
| `StoredFile` | Id, size, checksum, replica set and `FileState`. It has no rows, partition or table, so its users cannot depend on the kind of file |
| `ReplicaReconciler` | Plans, copies, confirms, commits and retries, for a `ReplicaSetStore`: the catalog's sets, or the holder groups of temporary tables |

`SplitPlanner` still reads entries, because `SplitReplicaSet` names entries. `ReplicaRestorer` refills this worker's own disks without the catalog, and
`OpenWriteHandover` copies files whose checksums and holders nobody can supply; neither changes a set, so they stay outside the reconciler.

## Deletion vectors and external files

These were the planned changes. [deletion-vectors.md](deletion-vectors.md) says why shared files are found by a search after all.

- `ManifestFiles` lists the content file of an entry under the content's id, and its vector as a further file with its own replica set. It lists nothing for an external entry.
- When a new entry takes over content, the retired entry must record that, and `streamFreedFileIds` must omit the content. Retirements are purged in version order,
  so the last entry to be retired frees it, also after an undo.
- `FileDeletion.ClosedWrite.isCommitted` must include the ids of vectors.

| Rejected | Why |
|---|---|
| Searching the snapshot for other references at each purge | A pass over all manifests on every holder, for each purge. The catalog already knows at commit time that the content has passed on |
| One thread for committed and temporary sets | The move of a set can take hours, and a removal waits for the temporary files |

## Changes of behavior

Temporary tables now avoid a target that has failed, and move up to eight groups at once, as committed sets do. Reclamation also notices a released set of which the worker has only retired files.
