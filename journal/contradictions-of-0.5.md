# The contradictions between the documents of 0.5

A model reviewer listed 19. Each was settled by the code, and no promise was weakened.

| Id | Subject | Outcome |
|---|---|---|
| X33 | P2 holds with either `sync_mode`, but the history checker let a read miss a write without sync for 10 s | The checker was too weak. It now requires every acknowledged write at once, and `HistoryTest` plants that violation |
| X35 | A rare log of 0.3 did not replay | The code was fixed: commit-60 |
| X31, X32, X34 | An error showed hidden bounds; an empty catalog disk; the removal of a stopped worker | security-470 and operations-65 are fixed, and the guarantees name the empty disk of catalog-37. The page on barriers names the exception of primary keys |
| X26 | Which statements lock, and whether `lock_timeout` bounds them | All waits go through `FileLocker`, which applies it. An `INSERT` behind an upsert ended with a lock timeout on a real cluster |
| X29 | A label after its table is dropped | On a real cluster, a load into a table that was dropped without the label was applied, and a second transaction that drops and loads under one label failed with 42710. The page says both |
| X8, X24, X25, X27, X28, X30, X36 to X40 | One page was stale or omitted an exception | That page was corrected, from the other page and without a run |
| X23 | `pg_catalog` | Already corrected |
