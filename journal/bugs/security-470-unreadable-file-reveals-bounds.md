# The error of an unreadable file revealed hidden bounds

With all replicas of a file damaged, a view's reader got XX001 for `salary > 6999` and no row for `salary > 7000`. Only a hidden row had 7000.

`UnreadableFiles` now fails the statement if any file that the view alone admits has only dead or damaged replicas. Such readers so lose the whole table while one file is lost; pruning by the partition key would have
revealed that file's partition. It walks the files only while some replica set has no intact member. `DamagedReplicaTest.theErrorOfALostFileDoesNotDependOnItsHiddenBounds` covers it.

**Left.** The read that discovers the damage still depends on the bounds, and nobody records an unreadable external file. A list on each coordinator was rejected: 250 coordinators allow 250 steps of a bisection.
The statement's run time shows the same bounds, for every file.
