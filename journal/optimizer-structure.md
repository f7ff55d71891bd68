# One rule interface, one shuffle size, and the time of planning

## Rules

About 28 rewrites had a method of the same name and no interface, and `QueryPlanner` called them from nested conditions.
Now each implements `OptimizerRule`, and `OptimizerPasses` lists them in phases with a trigger. A rule rewrites a whole
tree. Matching single nodes to a fixed point, as Trino does, was not tried: most rules here carry state down the tree, and
a short query cannot afford more passes.

`PlanningState` moved to its own package and `QueryPlanner` to the top one, which removed every package cycle without
moving the classes that other modules import. Stable node ids were not added. Only `ReduceProbeSides` assigns estimates to
node objects, and it is declared last.

The validator now runs after every pass in the SQL tests' workers. In about 50,000 random queries it found no invalid
rewrite, and two subplans that were replicated to workers although they belong on the coordinator: a recursion whose step
had been pruned to nothing, and a sort whose order nothing used. It first threw `AssertionError`, which ended the
session and hid the query from the report.

## Shuffle size

The cost model assumed 2 MiB per receiver and up to 48 receivers; the scheduler used 8 to 32 MiB and usually up to 20. Both
now call `ShuffleSizing`, which has the scheduler's figures. At scale factor 3, this and the rules of `key-queries.md`
changed 1 TPC-H plan and 19 TPC-DS plans. At scale factor 10, on four workers and 32 cores, three alternating runs:

| Geometric mean, ms | Before | After |
|---|---|---|
| TPC-H | 299, 317, 305 | 290, 319, 336 |
| TPC-DS | 161, 169, 170 | 161, 157, 174 |

The medians differ by +5% and -5%, and the ranges overlap. TPC-DS query 51 was 14 to 21% slower in each pair. Its plan is the
same at scale factor 3, and the cause was not found.

Later runs beside `dbed90a` did not confirm that: query 51 took 656 to 1,012 ms, against 891 to 1,057. At `5fc14c5`, TPC-H was 9% slower
in two runs, and its query 13 took 750 ms instead of 400. The guess that G1 caused that was wrong, since the parallel collector gave 712 ms. The
plan was the same. At `4d576cd8` it took 304 to 394 ms, and the change that cured it was not identified.

## Planning time

A throwaway program planned 33 shapes at sizes from 100 to 1,600, on a shared machine, so only the growth means much.

| Shape, 400 of each | Before, ms | After, ms | Cause |
|---|---|---|---|
| Uncorrelated scalar subqueries | 3,381 | 158 | Greedy join ordering searched all pairs for each join |
| Correlated scalar subqueries | 5,102 | 549 | Facts and outer references were collected again at each join |
| `EXISTS` conditions | 7,902 | 181 | The same, and equivalence classes merged the large set into the small one |
| Branches of a union, each with a join | 2,220 | 108 | Subplans that differ in a constant had one hash, and were compared in pairs |
| Joins on one key, 200 | 1,652 | 220 | Each copy of a condition was copied to every key again |
| 24 nested `SELECT x + x` with joins | Did not end | 87 | Join ordering inlined the projections, doubling at each level |

The first guess was that `Join.getOutputColumns`, which recursed through the whole chain, explained all of it. After storing
the list, 800 scalar subqueries still took 24 s. Nested `> ANY` also doubled at each level, and now shares a large subquery.

What remains is quadratic because the plan is: a chain of n joins or windows has up to n columns in each. 1,600 correlated
subqueries take 6 s, and 800 subqueries in the branches of one `CASE` 4 s. Uncorrelated single-row subqueries avoid that in a
balanced tree. Cancellation is checked where columns are allocated and nodes are estimated, which every growing loop does.
