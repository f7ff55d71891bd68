# answer-151: hints for foreign functions gave other results

**Found by** a model tester of migrations, for `from_utc_timestamp`. Comparing every hint with its function found the rest.

**Cause.** Functions of one topic shared a hint, and no test evaluated one.

| Function | The hint |
|---|---|
| `from_utc_timestamp` | Converted in the opposite direction |
| `to_utc_timestamp`, `convert_timezone` | Depended on the session's zone, or had no target zone. The first correction took the second occurrence of a repeated hour, as PostgreSQL does; the hint now also gives the first, as `java.time` does for Spark |
| `nvl2`, Spark's `isnull` | Lacked the test for NULL |
| `dayofweek`, `weekday` | Offered two numberings, neither of them Impala's or Spark's |
| `datediff`, `locate`, `charindex` | Did not say that the argument order differs |
| `timestampdiff`, `datesub` | Counted boundaries instead of whole units, or subtracted an interval |
| `unix_timestamp` | Kept the fraction |
| `collect_list`, `collect_set` | Kept NULL values |
| `range`, `sequence` | Included the end; returned rows and never descended |
| `ends_with`, Spark's `split` | Treated `_` as a wildcard; treated the pattern as text |
| `st_distance_sphere`, `earth_distance` | Did not name the unit |

**Test.** `MigrationTest` evaluates each hint's own text in a session outside UTC, and fails for a name without a case. It failed before the fix.

**Sources.** The expected values follow from the manuals of Impala and Trino, and from similar calls in Spark 4.1.2 and DuckDB 1.5.1.
No other engine was consulted: `iif`, `iff`, `charindex`, `getdate`, `sysdate`, `str_to_date`, `safe_cast` and the three distances are
unverified, as are plain aliases such as `lcase`.
