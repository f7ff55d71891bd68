# External tables

**Problem.** Trying Nyala beside other engines meant a second copy of the lake. Queries over foreign files must still read one version, and must not depend on a foreign catalog.

## Where the file list is

| Option | Outcome |
|---|---|
| List the tree or plan Iceberg's manifests for each query | Rejected. It puts the store and its catalog on the read path, and needs a second pruner |
| A new variant of `ScanFile` | Rejected. Deletion vectors, rollups and indexes would each need a second case |
| A `DataFile` with a source, in the replica set `NONE` | Chosen. Code that ignores the source fails to find a replica, so it cannot return wrong rows |

No snapshot lists that set, so nothing that works by set sees the files. That argument missed the users of `system.files`: a replica count of 0 made
`cluster start --restore` wait forever, which only a real restore showed. The counts are NULL now.

A source is the URL and a 64-bit version. 100,000 files with Spark's names take 9.5 MB. Adding one broadcast 298 bytes, and a refresh without a change none.

## Versions

The version is compared with each response, so no conditional request is needed. For local files it was the modification time at first. `cp -p` and `rsync -t` restore that,
and a refresh then kept old rows, so it is the change time now. That also makes `chmod` a change. A routine Iceberg refresh does not ask the store about known files, so
`REFRESH TABLE ... FULL` exists to accept one.

## Iceberg

| Question | Choice | Reason |
|---|---|---|
| Field ids | Resolved by the scan, from a read option | Storing each file's names would need every footer at the first refresh |
| Partitioning | File bounds only | A partition key cannot change, and Iceberg's can. This loses pruning by bucket |
| Deletes | Converted once to deletion vectors | Queries read no delete file, and row counts stay exact. A refresh with equality deletes reads the affected key columns on one worker, which has not been timed at scale |
| File access | Our own `FileIO` | It enforces `external-locations` inside manifests, and needs neither Hadoop nor `iceberg-aws` |

Spark 4.1 wrote tables of format versions 2 and 3 with deletes, updates, a rename and a partition evolution. Their counts and sums equalled Spark's.

## Cost to other users

Iceberg, the S3 SDK and the ORC reader add 55 jars and 29 MiB, to 114 MiB. One build was run with and without those jars, alternately, at a load average of 80:

| Median | With | Without |
|---|---|---|
| Restart of a worker, of 5 | 5.0 s | 5.2 s |
| Its anonymous memory; its descriptors | 1,210 MB; 178 | 1,210 MB; 123 |
| Processor time of `nyala sql -c 'select 1'`, of 15 | 1.87 s | 1.84 s |
| Processor time of a first start with AOT training, once; the cache | 119 s; 123 MB | 114 s; 123 MB |

So they share the class path, and no second class loader is needed.

## Left

- A first refresh beyond one commit, and footers and equality deletes read on all workers.
- Planning only the manifests that a snapshot added.
- Distinct counts come from eight sampled batches, and only for columns that the sample saturates.
