"""The tables of the main workload, and the transactions that restructure them."""

from __future__ import annotations

from typing import Literal

from client import mark_parameter

LIST_ROW_COUNT = 120_000
PARTITION_COUNT = 3
WINDOW_SECONDS = 8
KEYS_PER_WINDOW = 6
CLAIMS_PER_SECOND = 4
UPSERT_WRITER_COUNT = 6
DEFINITION_REGISTERS = ("function", "view", "materialized", "overwrite", "swap", "reload", "refill")
SUBJECTS = ("stream", "claims", "lists", "moving", "loads", "registers", "definitions", "totals")
LOAD_COLUMNS = "collection, window_index, element, negated"
DISCARDED_ELEMENT = 0
"""Written only between a SAVEPOINT and its ROLLBACK TO, so no read may return it."""

Mode = Literal["plain", "cancel", "producer", "label"]
STREAM_MODES: tuple[Mode, ...] = ("plain", "plain", "cancel", "producer", "producer", "producer", "label")
LIST_MODES: tuple[Mode, ...] = ("plain", "plain", "producer", "label")
LOAD_MODES: tuple[Mode, ...] = ("plain", "cancel", "producer")


def list_schema_statements() -> list[str]:
    statements = [
        "CREATE TABLE stream (collection text, window_index int, element bigint) PARTITIONED BY (window_index)",
        "CREATE TABLE claims (key int, part int, element bigint, PRIMARY KEY (key, part)) PARTITIONED BY (part)",
        "CREATE TABLE lists (key int, part int, code text, elements text, element_count int, PRIMARY KEY (key, part))"
        " PARTITIONED BY (part)",
        "CREATE TABLE moving (key int, part int, code text, elements text, element_count int) PARTITIONED BY (part)",
        "CREATE TABLE loads (collection text, window_index int, element int, negated int) PARTITIONED BY (window_index)",
        "CREATE TABLE archive (collection text, window_index int, element bigint, negated bigint)",
        "CREATE TABLE registers (key int, part int, value bigint, filler text, PRIMARY KEY (key, part)) PARTITIONED BY (part)",
        "INSERT INTO registers SELECT i, i % 2, 0, md5(i::text) FROM generate_series(0, 59999) i",
        "CREATE FUNCTION get_function_value() RETURNS bigint RETURN 0",
        "CREATE VIEW register_view AS SELECT 0::bigint AS value",
        *(
            f"CREATE TABLE {name} AS SELECT 0::bigint AS value"
            for name in ("materialized_source", *DEFINITION_REGISTERS[3:])
        ),
        "CREATE MATERIALIZED VIEW materialized AS SELECT value FROM materialized_source",
    ]
    for table in ("lists", "moving"):
        statements += [
            f"INSERT INTO {table} SELECT i, i % {PARTITION_COUNT}, md5(i::text), '', 0"
            f" FROM generate_series(0, {LIST_ROW_COUNT - 1}) i",
            f"CREATE ROLLUP {table}_totals AS SELECT part, sum(element_count), sum(key) FROM {table} GROUP BY part",
            f"CREATE INDEX ON {table} (code)",
        ]
    return statements


def list_window_keys(window_index: int) -> list[int]:
    return [(window_index * KEYS_PER_WINDOW + offset) * 101 % LIST_ROW_COUNT for offset in range(KEYS_PER_WINDOW)]


def join_parameters(values: list[int]) -> str:
    return ", ".join(map(mark_parameter, values))


def list_restructurings(window_index: int) -> dict[str, list[str]]:
    """Returns the requests of transactions that preserve the union of loads and archive, and all other rows."""
    condition = f"window_index = {window_index}"
    copy_rows = f"INSERT INTO archive SELECT {LOAD_COLUMNS} FROM loads"
    return {
        "add_column": ["ALTER TABLE loads ADD COLUMN IF NOT EXISTS spare text"],
        "drop_column": ["ALTER TABLE loads DROP COLUMN IF EXISTS spare"],
        "widen_column": ["ALTER TABLE loads ALTER element TYPE bigint"],
        "add_order": ["ALTER TABLE loads SORT BY (collection)"],
        "drop_order": ["ALTER TABLE loads SORT BY ()"],
        "add_key": [
            "ALTER TABLE loads DROP CONSTRAINT IF EXISTS loads_key;"
            " ALTER TABLE loads ADD CONSTRAINT loads_key PRIMARY KEY (collection, window_index, element)"
        ],
        "drop_key": ["ALTER TABLE loads DROP CONSTRAINT IF EXISTS loads_key"],
        "rename_table": ["ALTER TABLE loads RENAME TO renamed; ALTER TABLE renamed RENAME TO loads"],
        "undrop_table": ["BEGIN; DROP TABLE loads", "UNDROP TABLE loads; COMMIT"],
        "overwrite_partition": [f"INSERT OVERWRITE loads SELECT * FROM loads WHERE {condition}"],
        "update_rows": [f"UPDATE loads SET negated = -element WHERE {condition}"],
        "archive_by_drop": [
            f"BEGIN; {copy_rows} WHERE {condition}",
            f"ALTER TABLE loads DROP PARTITION ({condition}); COMMIT",
        ],
        "archive_by_truncate": [f"{copy_rows}; TRUNCATE loads"],
        "archive_by_delete": [f"BEGIN ISOLATION LEVEL REPEATABLE READ; {copy_rows}", "DELETE FROM loads", "COMMIT"],
        "restore_archive": [
            "BEGIN ISOLATION LEVEL REPEATABLE READ;"
            f" INSERT INTO loads ({LOAD_COLUMNS}) SELECT * FROM archive WHERE window_index >= {window_index - 1};"
            f" DELETE FROM archive WHERE window_index >= {window_index - 1}; COMMIT"
        ],
        "migrate_column": [
            "BEGIN; ALTER TABLE loads ADD COLUMN copied int; UPDATE loads SET copied = negated",
            "ALTER TABLE loads DROP COLUMN negated; ALTER TABLE loads RENAME copied TO negated; COMMIT",
        ],
        "swap_columns": [
            "BEGIN; UPDATE loads SET element = negated, negated = element",
            "ALTER TABLE loads RENAME element TO swapped; ALTER TABLE loads RENAME negated TO element;"
            " ALTER TABLE loads RENAME swapped TO negated; COMMIT",
        ],
        "migrate_table": [
            "BEGIN; CREATE TABLE copied PARTITIONED BY (window_index) AS"
            " SELECT collection, window_index, element::int, negated::int FROM loads",
            "DROP TABLE loads; ALTER TABLE copied RENAME TO loads; COMMIT",
        ],
        **{
            f"replace_column_of_{table}": [
                f"ALTER TABLE {table} DROP COLUMN IF EXISTS spare; ALTER TABLE {table} ADD COLUMN spare text"
            ]
            for table in ("registers", "lists", "claims", "stream")
        },
        "vacuum_registers": ["VACUUM FULL registers"],
        "vacuum_moving": ["VACUUM FULL moving"],
    }
