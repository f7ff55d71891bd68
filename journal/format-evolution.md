# Formats that can grow

## The problem

Definitions, manifests and changes were positional, and the catalog's log holds requests that every replica decides again.
Four planned features needed new fields, and any stricter validation could fork the replay of an old log.

## Options

| Option | Why not |
|---|---|
| Protocol Buffers everywhere | Blobs are addressed by hash and deltas are chained by hash, and generated messages do not promise equal bytes |
| A new version of each format per field | Every field needs a reader per version and a stop of the cluster |
| Resolved deltas in the Raft log | The leader would have to decide each commit against entries that are not committed yet, or commit one at a time. The old decisions must be kept for old logs anyway |
| **Tagged sections that are retained as bytes, and a semantics version per entry** | Chosen |

Skipping an unknown field is not enough, because every node rewrites definitions and manifests itself when it applies a
delta. Extensions are therefore kept as bytes, and file attributes are all 64-bit integers, so that a node can filter and
merge a column whose meaning it does not know.

A replayed entry must produce the same delta, byte for byte, or its hash no longer matches the workers' history. An object
without extensions is therefore encoded as before, and the merge records of a compaction are written only for entries of
version 2. The fixture of the second release has a compaction and fingerprinted removals in its log for that reason.
