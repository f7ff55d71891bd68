# An index of each worker's files

## Problem

Restoration, the inventory, the scrub, reclamation, every attempt of a move and every late copy of an aborted write passed over all manifests of the cluster.
With 20 million files that reads 1.1 GB and takes 2.4 s, although a worker holds 1% of them. One file that could not be restored caused a pass every 8 s.

## Options

| Option | Outcome |
|---|---|
| A map that each delta updates | Rejected. It needs a case for every kind of change, and for a fetched snapshot, a recovery and a fork. A missed case deletes data. It also costs every commit |
| Storing the index | Rejected. A new format, to save one pass per start |
| Only the set ids of each manifest | Too weak. A write goes around a ring, so nearly every large manifest has a local file |
| **A summary per immutable manifest** | Chosen. The index is a cached function of a snapshot: on demand, it compares tables and manifests by identity, and reads the new ones |

A summary has 24 bytes per local file, the range of the file ids, and a bit filter of the set ids. When the worker joins or leaves a set, the manifests that
pass the filter are read again. The sizes of all sets are kept only by the worker that balances, which adds and subtracts manifests.

A purge must not free content that a later entry with a deletion vector names. It checks all local references, which are on the heap, and otherwise only the manifests with vectors whose id
range has the file. Checking every manifest by its range was rejected: an old id lies within the range of most small tables.

## Figures

`bin/benchmark metadata --steps GROWTH --growth-partitions 20000000`: 12,000 tables, 2,400 sets, 200,385 local files. One run on four cores, at a load average of 90.

| | |
|---|---|
| First pass | 2.4 s |
| Update after a commit, median | 10 ms |
| Search of the local files | 9 ms |
| The files of any one set | 230 ms |
| Start of the store, until it has found its one lost file | 2.4 s |
| Processor time of the JVM, with the catalog, the inventory and that file's retries | 3.2% |
| A checkpoint without new manifests | 72 ms |

The heap figure of that run was negative, because the catalog in the same JVM freed memory meanwhile. A second run, which drops a second index instead, gave 10.0 MB, and times within a third of these.

An update still compares every table and parses the header of every retired manifest. It runs once a minute, and for each purge with a local file. The planner and
the inventory still visit all replica sets after each version, at most once a second.

`FileIndexTest` compares the index with a full pass along random histories, in which older snapshots recur.
