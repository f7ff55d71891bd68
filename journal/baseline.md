# The baseline

Commit `426764262e973b026b96eb9009ae0cf980cf4599`, tagged `baseline`, is the first that runs the main job end to end.
Later versions are measured against it.

`bin/benchmark freight local --configuration baseline --cluster-argument=--heap=2g`: 8 worker processes, 3 catalog
replicas, scale 0.01, 60 queries/s with loads and ALTERs, 60 s of warm-up and 120 s measured. One run, on a 32-core AMD
EPYC virtual machine that other work kept at a load average of 25 to 90. 10,965 queries, none failed, none wrong.

| ms | Count | p50 | p99 | Maximum |
|---|---|---|---|---|
| Lookup | 2,883 | 7.6 | 25.2 | 42.6 |
| Dashboard | 3,012 | 12.8 | 36.0 | 69.8 |
| Drill-down | 1,112 | 13.1 | 33.7 | 52.6 |
| Sweep | 272 | 16.6 | 50.3 | 70.1 |
| Heavy | 59 | 47.9 | 154.5 | 154.5 |
| **All** | 7,338 | 10.7 | **38.7** | 154.5 |
| The first minute | 3,627 | 20.0 | 1,144 | 2,325 |
| Load a partition | 360 | 76 | 963 | 3,334 |
| INSERT ... SELECT or OVERWRITE | 36 | 89 | 3,652 | 3,652 |
| ALTER | 36 | 27 | 392 | 392 |

The writes' tails are their first, cold executions. All 22 TPC-H queries matched DuckDB at scale factor 1 on four workers.

The same command on commit `5b4df6f`, with the AOT cache, gave a p99 of 34 ms in the first minute. Its measured 120 s gave
126 ms, with no error or wrong answer, while other work raised the load average to 135. The two runs did not alternate on a
quiet machine, so they show no steady-state gain or loss.

## How answers are checked

DuckDB cannot check the full scale on one machine: a two-minute run scans some 30 billion rows of 90 GB of files. So every
generated value is a pure function of a row key, and every join follows a foreign key, which makes each query a loop over
keys with no file and no hash join. `FreightQueryTest` checks that computation against DuckDB for every template. The
driver records a digest of each result and the range of writes that the query may have seen, and the check runs
afterwards, so it takes no processor time from the engine.
