"""Writes the files in src/test/resources/pyarrow: one table in each encoding, page version and codec.

Usage: python write_pyarrow_files.py OUTPUT_DIRECTORY
"""

import datetime
import decimal
import pathlib
import random
import sys
import uuid

import pyarrow as pa
import pyarrow.parquet as pq

ROW_COUNT = 150
INTEGER_COLUMNS = ["i8", "u8", "i16", "u16", "i32", "u32", "i64", "u64", "date", "time_ms", "time_us", "ts_ms", "ts_us", "ts_ns"]


def create_table():
    generator = random.Random(1)
    decimal.getcontext().prec = 60

    def create_column(arrow_type, create_value):
        values = [create_value() for _ in range(12)]
        return pa.array([None if generator.random() < 0.2 else generator.choice(values) for _ in range(ROW_COUNT)], arrow_type)

    def create_integers(arrow_type, minimum, maximum, factor=1):
        return create_column(arrow_type, lambda: generator.choice([minimum, maximum, generator.randint(minimum, maximum)]) * factor)

    def create_decimals(arrow_type):
        limit = 10**arrow_type.precision - 1
        return create_column(arrow_type, lambda: decimal.Decimal(generator.randint(-limit, limit)).scaleb(-arrow_type.scale))

    def create_list(create_element):
        return [None if generator.random() < 0.2 else create_element() for _ in range(generator.randint(0, 4))]

    def create_text():
        return "prefix é😀"[: generator.randint(0, 9)] + str(generator.randint(0, 999))

    return pa.table({
        "flag": create_column(pa.bool_(), lambda: generator.random() < 0.5),
        "i8": create_integers(pa.int8(), -(2**7), 2**7 - 1),
        "u8": create_integers(pa.uint8(), 0, 2**8 - 1),
        "i16": create_integers(pa.int16(), -(2**15), 2**15 - 1),
        "u16": create_integers(pa.uint16(), 0, 2**16 - 1),
        "i32": create_integers(pa.int32(), -(2**31), 2**31 - 1),
        "u32": create_integers(pa.uint32(), 0, 2**32 - 1),
        "i64": create_integers(pa.int64(), -(2**63), 2**63 - 1),
        "u64": create_integers(pa.uint64(), 0, 2**64 - 1),
        "f32": create_column(pa.float32(), lambda: generator.choice([float("nan"), -0.0, generator.random()])),
        "f64": create_column(pa.float64(), lambda: generator.choice([float("nan"), float("-inf"), generator.random()])),
        "dec5": create_decimals(pa.decimal128(5, 2)),
        "dec18": create_decimals(pa.decimal128(18, 6)),
        "dec38": create_decimals(pa.decimal128(38, 9)),
        "text": create_column(pa.string(), create_text),
        "bytes": create_column(pa.binary(), lambda: generator.randbytes(generator.randint(0, 5))),
        "fixed": create_column(pa.binary(3), lambda: generator.randbytes(3)),
        "uuid": create_column(pa.uuid(), lambda: uuid.UUID(int=generator.getrandbits(128)).bytes),
        "date": create_column(pa.date32(), lambda: datetime.date.fromordinal(generator.randint(1, 3_000_000))),
        "time_ms": create_integers(pa.time32("ms"), 0, 86_399_999),
        "time_us": create_integers(pa.time64("us"), 0, 86_399_999_999),
        "ts_ms": create_integers(pa.timestamp("ms"), -(2**42), 2**42),
        "ts_us": create_integers(pa.timestamp("us"), -(2**52), 2**52),
        "ts_ns": create_integers(pa.timestamp("ns"), -(2**52), 2**52, 1000),
        "numbers": create_column(pa.list_(pa.int64()), lambda: create_list(lambda: generator.randint(-9, 9))),
        "words": create_column(pa.list_(pa.string()), lambda: create_list(create_text)),
    })


def main(output_directory):
    table = create_table()
    delta = dict.fromkeys(INTEGER_COLUMNS, "DELTA_BINARY_PACKED")
    delta.update(text="DELTA_BYTE_ARRAY", bytes="DELTA_LENGTH_BYTE_ARRAY", fixed="DELTA_BYTE_ARRAY", dec38="DELTA_BYTE_ARRAY", flag="RLE")
    split = dict.fromkeys(INTEGER_COLUMNS + ["f32", "f64", "dec18", "fixed"], "BYTE_STREAM_SPLIT")
    options_by_name = {
        "plain": dict(use_dictionary=False, compression="none"),
        "dictionary-snappy-v1": dict(compression="snappy", write_page_index=True, write_page_checksum=True),
        "dictionary-fallback-gzip-v2": dict(compression="gzip", data_page_version="2.0", dictionary_pagesize_limit=40),
        "delta-zstd-v2": dict(use_dictionary=False, column_encoding=delta, compression="zstd", data_page_version="2.0"),
        "split-lz4-v1": dict(use_dictionary=False, column_encoding=split, compression="lz4"),
        "int96-brotli-v1": dict(compression="brotli", use_deprecated_int96_timestamps=True, store_decimal_as_integer=True),
    }
    for name, options in options_by_name.items():
        pq.write_table(
            table, output_directory / f"{name}.parquet", data_page_size=1, write_batch_size=60, store_schema=False, **options
        )


if __name__ == "__main__":
    main(pathlib.Path(sys.argv[1]))
