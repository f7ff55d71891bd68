# Cheap runs on separate machines

**Problem.** The first run on 250 machines used scripts outside the project, and took 11 minutes to its first query: 3 to start and copy, 4 until the slowest machine
had generated its files and trained its AOT cache, and 4 to import. Its phase report had 4 to 20 profiles per class. A second build would have repeated all of it.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Who logs in | The operator's tool runs one command line everywhere, and each machine does its roles' part | ssh from a script: some clusters have none |
| Ports | Three of its own for each node, so the same list runs on one host, as `FleetScriptsTest` does | Default ports: a rehearsal then needs an address per node |
| AOT cache | Trained once by `pack`. Its name hashes the jars' paths, so it is renamed on the machine; the JVM accepts the moved jars, whose times tar keeps | Training on each machine: 70 s or more beside the generator |
| Two builds | One cluster per release, on hard links to the same files. After one import each, a switch is a restart, and the page cache stays warm | The same data: the newer build raises the feature level, so runs could not alternate |
| Profiles | The driver reads them directly after the run, at most 100 per class | During the run: a client does not know its query id, and `system.queries` asks every worker |
| Answer check | 0.2% on the driver, and more from the record after the machines are returned. Expensive classes go first | On the workers: they would need the record, and cost more than one large machine |
| Racks | The least divisor of the machine count from 10 up | Always 10: with 64 machines, the last and the first workers share racks, and some files' replicas too |

The cache is trained without adapters and stubs, which are machine code for the training processor. That is a precaution: no other processor was tried.
A worker keeps 100 profiles, so `quarter` has about 100 heavy queries to choose from and a slice about 10. Beside 2,000 tracking lookups a second it is a sixth of that.
The slowest 1% is that of those last queries, not of the whole run.

## The generator

39% of its time made vectors, 40% was the Parquet writer and 9% the kernel's `write`. Text columns went through a `String` per value; they are now written as bytes, and the files are unchanged.
One worker's files of `quarter` at scale 4, 848 MB, on four cores of a machine with a load of 34, in alternating runs:

| | Seconds | Processor seconds |
|---|---|---|
| Before | 9.5, 8.0, 8.6 | 30.5, 24.6, 27.3 |
| Text as bytes | 7.6, 7.3, 7.3 | 23.4, 23.5, 22.7 |
| And the parallel collector with huge pages | 6.8, 6.9, 7.8 | 22.8, 22.3, 24.6 |

So the generator gained 15%, and the collector nothing certain. **We had guessed that the generator was the cost.** A worker of `quarter` without old days takes 16 s and 51 processor seconds, and one of `fleet` 22 s and 75.
`pack` took 260 processor seconds with one release and 394 with two, so a training takes about 130. It was therefore the larger part of a machine's work. The new time on separate machines is not measured yet.

## The import

It was not made faster; [import-speed.md](import-speed.md#one-worker-of-the-fleet) has the profile. `quarter` has no cold tables, and does not pay for them.
