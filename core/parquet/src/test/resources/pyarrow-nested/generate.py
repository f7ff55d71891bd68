"""Writes the nested test files in this directory. Needs pyarrow."""

import random

import pyarrow as pa
import pyarrow.parquet as pq

STOP = pa.struct([("code", pa.int32()), ("doors", pa.list_(pa.bool_())), ("note", pa.null())])
SCHEMA = pa.schema([
    ("gps", pa.struct([("lat", pa.float64()), ("Fix", pa.struct([pa.field("count", pa.int64(), nullable=False)]))])),
    ("tags", pa.map_(pa.string(), pa.string())),
    ("stops", pa.list_(STOP)),
    ("routes", pa.map_(pa.string(), pa.list_(STOP))),
    ("matrix", pa.list_(pa.list_(pa.int64()))),
])


def create_value(value_type, is_nullable=True):
    if pa.types.is_null(value_type) or (is_nullable and random.random() < 0.15):
        return None
    if pa.types.is_struct(value_type):
        return {field.name: create_value(field.type, field.nullable) for field in value_type}
    if pa.types.is_map(value_type):
        return [(key, create_value(value_type.item_type)) for key in random.sample("abcd", random.randrange(3))]
    if pa.types.is_list(value_type):
        return [create_value(value_type.value_type) for _ in range(random.randrange(4))]
    return pa.scalar(random.randrange(5)).cast(value_type).as_py()


random.seed(1)
table = pa.Table.from_pylist([{field.name: create_value(field.type) for field in SCHEMA} for _ in range(200)], SCHEMA)
options = {"compression": "none", "store_schema": False, "data_page_size": 64, "write_batch_size": 50}
pq.write_table(table, "version1.parquet", row_group_size=150, use_compliant_nested_type=False, **options)
pq.write_table(table, "version2.parquet", data_page_version="2.0", use_dictionary=False, write_page_index=True, **options)
