"""Concurrent UPDATE, DELETE and MERGE of over 250,000 rows, above which the coordinator runs their query once per step.

A write appends its element to the row with id 0, and changes all other rows whose residue differs from that of the element.
So the elements of a table determine all its rows.
"""

from __future__ import annotations

import random
from collections.abc import Callable
from functools import partial

from client import Client
from cluster import Cluster
from reads import decode_reply
from schema import Mode
from session import Append, ClientPool, Fields, Session

MODULUS = 8
ROWS_PER_RESIDUE = 40_000
ROW_COUNT = MODULUS * ROWS_PER_RESIDUE
TABLE_SUFFIXES = {
    "large_plain": ") PARTITIONED BY (part)",
    "large_keyed": ", PRIMARY KEY (id, part)) PARTITIONED BY (part)",
    "large_toggled": ")",
}
"""A write adds its element to total, except in large_toggled, where it deletes the present rows and inserts the others."""
MODES: tuple[Mode, ...] = ("plain", "label")


def list_changes(table: str, element: int) -> dict[str, str]:
    condition = f"(s.id = 0 OR s.id % {MODULUS} <> {element % MODULUS})"
    source = f"(SELECT id FROM large_keys s WHERE {condition}) s"
    append = f"elements = t.elements || ' {element}'"
    merge = f"MERGE INTO {table} t USING {source} ON t.id = s.id"
    if table == "large_toggled":
        return {
            "toggle": f"{merge} WHEN MATCHED AND t.id = 0 THEN UPDATE SET {append} WHEN MATCHED THEN DELETE"
            " WHEN NOT MATCHED THEN INSERT VALUES (s.id, 0, 0, NULL)"
        }
    assignment = f"total = t.total + {element}, {append}"
    changes = {
        "update": f"UPDATE {table} t SET {assignment} WHERE {condition.replace('s.id', 't.id')}",
        "update_from": f"UPDATE {table} t SET {assignment} FROM {source} WHERE t.id = s.id",
        "duplicates": f"UPDATE {table} t SET {assignment} FROM {source}, (VALUES (1), (2)) v WHERE t.id = s.id",
        "subquery": f"UPDATE {table} t SET {assignment} WHERE id IN (SELECT id FROM {source})",
        "merge": f"{merge} WHEN MATCHED THEN UPDATE SET {assignment}",
    }
    if table == "large_keyed":
        return changes | {
            "upsert": f"INSERT INTO {table} AS t SELECT id, id % 3, 0, NULL FROM {source}"
            f" ON CONFLICT (id, part) DO UPDATE SET {assignment}"
        }
    return changes | {
        "move": f"UPDATE {table} t SET {assignment}, part = (part + 1) % 3 FROM {source} WHERE t.id = s.id",
        "reinsert": f"BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TABLE saved_{element} AS"
        f" SELECT t.* FROM {table} t JOIN {source} USING (id); DELETE FROM {table} t USING {source} WHERE t.id = s.id;"
        f" INSERT INTO {table} SELECT id, part, total + {element}, elements || ' {element}' FROM saved_{element};"
        f" DROP TABLE saved_{element}; COMMIT",
    }


def compute_groups(table: str, elements: list[int]) -> dict[str, list[int]]:
    """Returns the row count, the sum of the ids, and the least and greatest total of each residue that has rows."""
    groups = {}
    for residue in range(MODULUS):
        changing_elements = [element for element in elements if element % MODULUS != residue]
        total = 0 if table == "large_toggled" else sum(changing_elements)
        if table != "large_toggled" or len(changing_elements) % 2 == 0:
            id_sum = sum(range(residue or MODULUS, ROW_COUNT + 1, MODULUS))
            groups[str(residue)] = [ROWS_PER_RESIDUE, id_sum, total, total]
    return groups


def read_large_table(request: Fields, client: Client) -> Fields:
    table = request["subject"]
    rows = client.execute_sql(
        f"SELECT '{table}', elements FROM {table} WHERE id = 0 UNION ALL SELECT 'fingerprint/' || id % {MODULUS},"
        f" concat_ws(' ', count(*), sum(id), min(total), max(total)) FROM {table} WHERE id > 0 GROUP BY 1"
        " UNION ALL SELECT 'version', metadata_version()::text"
    )[0].rows
    reply = decode_reply(request, [table], rows)
    return reply | {"groups": reply["fingerprints"], "fingerprints": {}}


class LargeWorkload(ClientPool):
    @staticmethod
    def list_setup_statements(cluster: Cluster) -> list[str]:
        statements = [
            "CREATE TABLE large_keys PARTITIONED BY (slice) AS"
            f" SELECT id, id % 5 AS slice FROM generate_series(0, {ROW_COUNT}) id"
        ]
        for table, suffix in TABLE_SUFFIXES.items():
            statements += [
                f"CREATE TABLE {table} (id int, part int, total bigint, elements text{suffix}",
                f"INSERT INTO {table} SELECT id, id % 3, 0, CASE id WHEN 0 THEN '' END FROM large_keys",
            ]
        return statements

    def list_loops(self) -> list[Callable[[], None]]:
        return [
            partial(self._run_appender, f"{table}-{mode}", mode, partial(self._create_change, table), 4.0)
            for table in TABLE_SUFFIXES
            for mode in MODES
        ] + [self._run_reader]

    def run_final_reads(self) -> None:
        for table in TABLE_SUFFIXES:
            self._run_final_read({"subject": table, "windows": [], "is_final": True}, read_large_table)

    def _create_change(self, table: str, generator: random.Random, element: int, _: Mode) -> Append:
        shape, sql = generator.choice(list(list_changes(table, element).items()))

        def run_change(client: Client, timeout_seconds: float, is_retry: bool) -> Fields:
            tags = [result.command_tag for result in client.execute_sql(sql, timeout_seconds)]
            row_count = int([tag for tag in tags if tag[-1].isdigit()][-1].split()[-1])
            expected_count = 0 if is_retry and row_count == 0 else ROW_COUNT - ROWS_PER_RESIDUE + 1
            return {"row_count": row_count, "expected_row_count": expected_count}

        return Append({"collections": [table], "shape": shape}, run_change)

    def _run_reader(self) -> None:
        session = Session(self, False)
        while self._pause_unless_stopped(session, 0.5):
            request = {"subject": session.random.choice(list(TABLE_SUFFIXES)), "windows": []}
            session.run_operation("read", request, partial(read_large_table, request), 0.2)
