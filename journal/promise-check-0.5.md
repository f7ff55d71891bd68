# The promise check of release 0.5

The [history checker](history-checker.md) predates most of release 0.5. So a model tester who wrote none of the code listed the promises of the brief and the docs,
recorded what clients sent and received while nodes and single disks failed, and checked that record. The harness is a set of Python scripts that needs root; it is not in the repository.

It found [catalog-605](bugs/catalog-605-leader-with-blocked-reads.md).
