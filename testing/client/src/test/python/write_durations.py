"""Writes the two Parquet files with durations into the current directory."""

import pyarrow as pa
import pyarrow.parquet as pq

UNITS_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}

columns = {"id": pa.array([1, 2, 3])}
for unit, factor in UNITS_PER_SECOND.items():
    columns[unit] = pa.array([90 * factor, -176_400 * factor, None], pa.duration(unit))
leg = pa.struct([("stops", pa.int64()), ("waits", pa.list_(pa.duration("ms")))])
columns["legs"] = pa.array(
    [[("a", {"stops": 2, "waits": [1500, None]})], None, None], pa.map_(pa.string(), leg)
)
pq.write_table(
    pa.table(columns), "pyarrow-durations.parquet", row_group_size=1, write_page_index=True
)
pq.write_table(
    pa.table({"age": pa.array([1_000_000_001], pa.duration("ns"))}),
    "pyarrow-nanosecond-duration.parquet",
)
