# The packages of the replicated state

**Problem.** `metadata.state` had 41 classes and 5,300 lines, and `MetadataState` 488. Every editor assigned its package-private fields, and
`MetadataState.withUncommitted` calls the editors, so moving them out would have made a cycle.

| Option | Result |
|---|---|
| Public fields in `MetadataState` | Any module could change a published version |
| `withUncommitted` as a static method above the editors | Removes the cycle, but still needs those fields |
| Immutable parts that editors return | A drop touches definitions, retirements and the undo log at once, so every editor would be rewritten, and replay must not change |
| Editors below the state, on a `MutableState` that `MetadataState` hides | Chosen. The editors changed only in the names of their fields |

`metadata.legacy` holds the logic that only old logs need. Four one-line branches stay where they apply, each under a named `Feature`:
merge records, the label log, padded partition keys and the scales of view columns. The second replay of version 1 entries stays in
`CatalogStore`, since it needs a second store.
