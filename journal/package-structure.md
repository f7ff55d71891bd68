# Package structure and threading rules

## Cycles

Modules were layered, but twelve groups of packages inside them depended on each other; the largest had twelve packages. Most
cycles came from a root package that held both the module's interfaces and the class that wires their implementations. Moving one
of the two resolved those. The rest needed a change of code:

| Cycle | Chosen | Rejected |
|---|---|---|
| Function definitions call the catalog and the compiler, which look up definitions | `FunctionCatalog` loads a `FunctionLibrary` as a service | Passing a catalog to every rewrite and kernel, which changes each static call. A static setter, which depends on the order of initialization |
| Expression binders analyze subqueries, and queries bind expressions | `StatementState` carries a `SubqueryAnalyzer`, and `Scope` sees a WITH query as a `CommonTableSource` | Keeping the analyzer's 63 classes in one package |
| The metadata model called its codec and its state | The encoding moved to `FileCodec`, and the factory to `Snapshots` | |

`query/runtime` took admission, scheduling, attempts, the result cache, spools, the history and session settings from
`query/coordinator`. No stored or sent format contains the name of a moved class.

## Threading rules

`ControlLoop.checkInLoop` is an assertion, because a misplaced check must not stop a node. One of the first checks was misplaced:
`TopicSubscriber.subscribe` is thread-safe. The others found no violation in the unit tests, or in a cluster that lost two catalog
replicas, the health service and a worker.

`@GuardedBy` was tried on the private mutable fields of each class that synchronizes, and kept where Error Prone could prove it.
A field that is also used in a lambda, or by one thread without the lock, has no annotation. Those were not examined for races,
except in `LoadMeter`, `ScanQueue`, `PermitQueue`, `SpillableRows` and `WindowExecution`, which are now annotated.

## Empty answers

At scale factor 0.01, 25 of the 103 TPC-DS queries, one of TPC-H, five of the clicks suite and two of the sensors suite have no
row, only NULLs, or a division by zero. They were first reported as skipped. Six more TPC-DS answers were only zero counts.

A larger scale would cost minutes, and the data has only one warehouse and two stores, so the tests now widen the conditions of those
queries (`testing/sql/src/test/resources/parameters`). Every answer must have a value other than NULL and 0. All matched DuckDB at once.
