# operations-20: `catalog-addresses` in another order went unnoticed

**Found by** a model tester of the operator's tools, without a script.

**Symptom.** Two replicas had one Raft id, failover stopped, and `waiting_for` was empty.

**Cause.** A replica's id is the index of its address, and nothing compared the indexes.

**Fix.** `ReplicaStatus` carries that index. A replica counts a peer with another index than it expects as silent, and both name the setting and the
two positions in `alerts`. The misconfigured replica never catches up, so it answers 503, and a rolling restart stops there. Deriving the ids from
the addresses was rejected: they are stored in the log, and nodes may move to other ports.

The other half of this bug, a first backup on a full disk, is in the entry of operations-18.

**Test.** `ReplicaHealthTest`.

**Original script.** There is none. The test failed without the fix.

**Cost.** One optional field, which 6b86ebf8 neither sends nor checks.
