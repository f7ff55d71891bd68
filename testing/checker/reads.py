"""The queries that read the tables of schema.py, and the decoding of their rows."""

from __future__ import annotations

import random

from client import Client, mark_parameter
from schema import (
    CLAIMS_PER_SECOND,
    DEFINITION_REGISTERS,
    DISCARDED_ELEMENT,
    LOAD_COLUMNS,
    LOAD_MODES,
    STREAM_MODES,
    UPSERT_WRITER_COUNT,
    WINDOW_SECONDS,
    join_parameters,
    list_window_keys,
)
from session import Fields

UNKNOWN_VERSION = 0
"""The version of a read of an export, which does not record one."""


def create_read_query(request: Fields) -> tuple[str, list[str]]:
    """Returns a query of (name, text) rows, and the names of the collections that it covers."""
    subject, window_indexes = request["subject"], request["windows"]
    as_of = f" FOR SYSTEM_VERSION AS OF {request['as_of']}" if "as_of" in request else ""
    if subject in ("stream", "loads"):
        # A row of loads whose columns disagree is returned as DISCARDED_ELEMENT.
        source = (
            f"stream{as_of}"
            if subject == "stream"
            else (
                f"(SELECT collection, window_index, CASE WHEN element = -negated THEN element ELSE {DISCARDED_ELEMENT} END AS element"
                f" FROM (SELECT {LOAD_COLUMNS} FROM loads UNION ALL SELECT {LOAD_COLUMNS} FROM archive) u) v"
            )
        )
        query = (
            f"SELECT collection, string_agg(element::text, ' ') FROM {source}"
            f" WHERE window_index IN ({join_parameters(window_indexes)}) GROUP BY 1"
        )
        prefix, modes = ("stream", STREAM_MODES) if subject == "stream" else ("load", LOAD_MODES)
        query += "".join(
            f" UNION ALL SELECT 'producer/{prefix}-{index}', producer_sequence('{prefix}-{index}')::text"
            for index, mode in enumerate(modes)
            if mode == "producer" and not as_of and request.get("source") != "export"
        )
        return query, [f"{subject}/{index}/{half}" for index in window_indexes for half in range(2)]
    if subject == "claims":
        key_count = WINDOW_SECONDS * CLAIMS_PER_SECOND
        keys = list(range(min(window_indexes) * key_count, (max(window_indexes) + 1) * key_count))
        condition = f"key BETWEEN {mark_parameter(keys[0])} AND {mark_parameter(keys[-1])}"
        return f"SELECT 'claim/' || key, element::text FROM claims{as_of} WHERE {condition}", [
            f"claim/{key}" for key in keys
        ]
    if subject in ("lists", "moving"):
        keys = [key for index in window_indexes for key in list_window_keys(index)]
        codes = ", ".join(f"md5('{key}')" for key in keys)
        condition = random.choice([f"key IN ({join_parameters(keys)})", f"code IN ({codes})"])
        return f"SELECT '{subject}/' || key, elements FROM {subject}{as_of} WHERE {condition}", [
            f"{subject}/{key}" for key in keys
        ]
    if subject == "registers":
        keys = [1000 * index + offset for index in range(UPSERT_WRITER_COUNT) for offset in range(2)]
        return (
            f"SELECT 'register/' || key, value::text FROM registers{as_of} WHERE key IN ({join_parameters(keys)})",
            [],
        )
    if subject == "definitions":
        query = "SELECT 'function', get_function_value()::text UNION ALL SELECT 'view', value::text FROM register_view"
        return (
            query
            + "".join(f" UNION ALL SELECT '{name}', value::text FROM {name}" for name in DEFINITION_REGISTERS[2:]),
            [],
        )
    totals = "count(*) || ' ' || sum(key) || ' ' || sum(element_count)"
    return (
        " UNION ALL ".join(f"SELECT 'total/{table}', {totals} FROM {table}{as_of}" for table in ("lists", "moving")),
        [],
    )


def read_subject(request: Fields, client: Client) -> Fields:
    query, collection_names = create_read_query(request)
    rows = client.execute_sql(f"{query} UNION ALL SELECT 'version', metadata_version()::text")[0].rows
    return decode_reply(request, collection_names, rows)


def decode_reply(request: Fields, collection_names: list[str], rows: list[list[str | None]]) -> Fields:
    """rows are those of a query of (name, text), one of which has the name "version"."""
    collections: dict[str, list[int]] = {name: [] for name in collection_names}
    reply: Fields = {
        "collections": collections,
        "registers": {},
        "totals": {},
        "producers": {},
        "fingerprints": {},
        "row_count": len(rows) - 1,
    }
    for name, text in ((name or "", text or "") for name, text in rows):
        numbers = [int(word) for word in text.split()]
        if name == "version":
            reply["version"] = request.get("as_of", numbers[0])
        elif name in collections:
            collections[name] += numbers
        elif name.startswith("total/"):
            reply["totals"][name.removeprefix("total/")] = numbers
        elif name.startswith("fingerprint/"):
            reply["fingerprints"][name.removeprefix("fingerprint/")] = numbers
        elif name.startswith("producer/"):
            reply["producers"][name.removeprefix("producer/")] = numbers[0] if numbers else -1
        else:
            reply["registers"][name] = numbers[0]
    return reply
