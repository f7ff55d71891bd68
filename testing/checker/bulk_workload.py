"""Writes of ROW_COUNT rows from plans of several stages. The view bulk_source makes their estimate exceed 64 MiB.

Every shape returns the same rows. A batch is an element of a collection, and a table that is replaced as a whole is a register.
A read returns the fingerprint of each batch and register.
"""

from __future__ import annotations

import hashlib
import itertools
import random
import time
from collections.abc import Callable, Iterator
from functools import partial

from client import DEFAULT_TIMEOUT_SECONDS, Client
from cluster import Cluster
from reads import decode_reply
from schema import Mode
from session import Append, ClientPool, Fields, Session

ROW_COUNT = 60_000
PAYLOAD_COUNT = 97
PAYLOAD_REPETITIONS = 2
PAYLOAD = f"repeat(md5((id % {PAYLOAD_COUNT})::text), {PAYLOAD_REPETITIONS})"
FINGERPRINT = (
    "concat_ws(' ', count(*), sum(id), sum(id * id), count(DISTINCT generation),"
    f" count(*) FILTER (WHERE part = id % 3 AND payload = {PAYLOAD}))"
)
EXPECTED_FINGERPRINT = [ROW_COUNT, sum(range(ROW_COUNT)), sum(i * i for i in range(ROW_COUNT)), 1, ROW_COUNT]
COLUMNS = "id bigint, part bigint, generation bigint, payload text"
REGISTER_TABLES = {
    "bulk_plain": ")",
    "bulk_partitioned": ") PARTITIONED BY (part) SORT BY (id)",
    "bulk_keyed": ", PRIMARY KEY (id, part)) PARTITIONED BY (part)",
}
"""Maps each name to the end of its CREATE TABLE statement."""
BATCH_MODES: tuple[Mode, ...] = ("plain", "label")
WINDOWS_PER_READ = 6
ROWS_PER_CHUNK = 200
LONG_COPY_PADDING = 1800
"""The spaces in each row of a COPY that exceeds the server's buffer of 64 MiB."""
BULK_SUBJECTS = ("bulk_registers", "batches")
ROWS = "SELECT id, payload FROM bulk_source"
JOINED_ROWS = "SELECT id, s.payload FROM bulk_source s JOIN bulk_keys USING (id)"
GROUPED_ROWS = "SELECT id, max(payload) AS payload FROM bulk_source"
SHAPES = {
    "scan": ROWS,
    "union_all": f"{ROWS} WHERE id % 4 = 0 UNION ALL {JOINED_ROWS} WHERE id % 4 = 1"
    f" UNION ALL {GROUPED_ROWS} WHERE id % 4 = 2 GROUP BY id"
    f" UNION ALL SELECT id, {PAYLOAD} FROM generate_series(3::bigint, {ROW_COUNT - 1}, 4) id",
    "union_ranges": f"{ROWS} WHERE id < 30000 UNION ALL {GROUPED_ROWS} WHERE id >= 30000 GROUP BY id",
    "union": f"{ROWS} WHERE id % 3 < 2 UNION {JOINED_ROWS} WHERE id % 3 > 0",
    "join": "SELECT a.id, b.payload FROM bulk_source a JOIN bulk_source b ON a.id = b.id AND a.payload = b.payload",
    "full_join": "SELECT id, coalesce(a.payload, b.payload) AS payload"
    f" FROM ({ROWS} WHERE id % 3 < 2) a FULL JOIN ({ROWS} WHERE id % 3 > 0) b USING (id)",
    "rollup": f"SELECT coalesce(id, 0) AS id, CASE WHEN grouping(id) = 1 THEN repeat(md5('0'), {PAYLOAD_REPETITIONS})"
    " ELSE max(payload) END AS payload FROM bulk_source WHERE id > 0 GROUP BY ROLLUP (id)",
    "window": f"SELECT (row_number() OVER (PARTITION BY id % 5 ORDER BY id) - 1) * 5 + id % 5 AS id, payload FROM ({ROWS}) r",
    "shared": f"WITH c AS MATERIALIZED ({JOINED_ROWS}) SELECT * FROM c WHERE id % 2 = 0"
    " UNION ALL SELECT * FROM c WHERE id % 2 = 1 AND id - 1 IN (SELECT id FROM c)",
}


def format_query(shape: str, generation: int) -> str:
    return f"SELECT id, id % 3 AS part, {generation}::bigint AS generation, payload FROM ({SHAPES[shape]}) q"


def list_replacements(table: str, query: str) -> dict[str, str]:
    """Returns transactions that replace the rows of table with those of query."""
    insert = f"INSERT INTO {table} {query}"
    assignment = "generation = s.generation, payload = s.payload"
    forms = {
        "overwrite": f"INSERT OVERWRITE {table} {query}",
        "truncate": f"TRUNCATE {table}; {insert}",
        "delete": f"BEGIN; DELETE FROM {table}; {insert}; COMMIT",
        "update": f"UPDATE {table} t SET {assignment} FROM ({query}) s WHERE t.id = s.id",
        "merge": f"DELETE FROM {table} WHERE id % 7 = 0; MERGE INTO {table} t USING ({query}) s ON t.id = s.id"
        f" WHEN MATCHED THEN UPDATE SET {assignment} WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.part, s.generation, s.payload)",
    }
    if table == "bulk_keyed":
        upsert = f"{insert} ON CONFLICT (id, part) DO UPDATE SET {assignment.replace('s.', 'excluded.')}"
        return forms | {"upsert": upsert, "upsert_after_delete": f"DELETE FROM {table} WHERE id < 9000; {upsert}"}
    partitioning = "PARTITIONED BY (part)" * (table == "bulk_partitioned")
    swap = f"DROP TABLE {table}; ALTER TABLE {table}_new RENAME TO {table}"
    return forms | {"create_table_as": f"CREATE TABLE {table}_new {partitioning} AS {query}; {swap}"}


def execute_bulk_write(sql: str, timeout_seconds: float, is_retry: bool, client: Client) -> Fields:
    """Returns the row count of the last statement of sql that writes rows. A skipped retry reports 0 rows."""
    tags = [result.command_tag for result in client.execute_sql(sql, timeout_seconds)]
    row_count = int([tag for tag in tags if tag.startswith(("INSERT", "UPDATE", "MERGE", "SELECT"))][-1].split()[-1])
    return {"row_count": row_count, "expected_row_count": 0 if is_retry and row_count == 0 else ROW_COUNT}


def generate_copy_chunks(window_index: int, element: int, padding_length: int) -> Iterator[str]:
    """Pauses once, which ends the current write of a long COPY."""
    payloads = [hashlib.md5(str(i).encode()).hexdigest() * PAYLOAD_REPETITIONS for i in range(PAYLOAD_COUNT)]
    prefix, start_ids = " " * padding_length + str(window_index), range(0, ROW_COUNT, ROWS_PER_CHUNK)
    paused_id = random.choice(start_ids)
    for start_id in start_ids:
        time.sleep(1.5 * (start_id == paused_id))
        ids = range(start_id, start_id + ROWS_PER_CHUNK)
        yield "".join(f"{prefix}\t{i}\t{i % 3}\t{element}\t{payloads[i % PAYLOAD_COUNT]}\n" for i in ids)


def create_copy_batch(window_index: int, element: int, is_long: bool) -> Append:
    def run_copy(client: Client, timeout_seconds: float, _: bool) -> None:
        chunks = generate_copy_chunks(window_index, element, LONG_COPY_PADDING * is_long)
        client.copy_rows("COPY batches FROM STDIN", chunks, timeout_seconds)

    return Append({"collections": [f"batches/{window_index}"], "shape": "long_copy" if is_long else "copy"}, run_copy)


def read_bulk_subject(request: Fields, client: Client) -> Fields:
    if request["subject"] == "batches":
        collection_names = [f"batches/{index}" for index in request["windows"]]
        source = f"FROM batches WHERE window_index IN ({', '.join(map(str, request['windows']))}) GROUP BY window_index, generation"
        queries = [
            f"SELECT 'batches/' || window_index, generation::text {source}",
            f"SELECT 'fingerprint/batch ' || generation, {FINGERPRINT} {source}",
        ]
    else:
        collection_names = []
        queries = [f"SELECT '{name}', coalesce(max(generation), 0)::text FROM {name}" for name in REGISTER_TABLES]
        queries += [f"SELECT 'fingerprint/{name}', {FINGERPRINT} FROM {name}" for name in REGISTER_TABLES]
    rows = client.execute_sql(" UNION ALL ".join([*queries, "SELECT 'version', metadata_version()::text"]))[0].rows
    return decode_reply(request, collection_names, rows)


class BulkWorkload(ClientPool):
    @staticmethod
    def list_setup_statements(cluster: Cluster) -> list[str]:
        statements = [
            "CREATE TABLE bulk_rows (id bigint, slice bigint, payload text) PARTITIONED BY (slice)",
            f"INSERT INTO bulk_rows SELECT id, id % 11, {PAYLOAD} FROM generate_series(0::bigint, {ROW_COUNT - 1}) id",
            "CREATE TABLE bulk_factors AS SELECT i AS factor FROM generate_series(1, 5000) i",
            # The condition selects one factor, but its estimate is far higher. That gives the plans of a large write.
            "CREATE VIEW bulk_source AS SELECT id, payload FROM bulk_rows, bulk_factors WHERE factor * factor < 2",
            "CREATE TABLE bulk_keys PARTITIONED BY (slice) AS SELECT id, id % 7 AS slice FROM bulk_source",
            f"CREATE TABLE batches (window_index int, {COLUMNS}) PARTITIONED BY (window_index)",
        ]
        for name, suffix in REGISTER_TABLES.items():
            statements += [f"CREATE TABLE {name} ({COLUMNS}{suffix}", f"INSERT INTO {name} {format_query('scan', 0)}"]
        return statements

    def list_loops(self) -> list[Callable[[], None]]:
        return [
            *(partial(self._run_replacer, name) for name in REGISTER_TABLES),
            *(partial(self._run_appender, f"batch-{mode}", mode, self._create_batch, 5.0) for mode in BATCH_MODES),
            self._run_reader,
        ]

    def run_final_reads(self) -> None:
        self._run_final_read({"subject": "bulk_registers", "windows": [], "is_final": True}, read_bulk_subject)
        for index in range(0, self._get_window_index() + 1, WINDOWS_PER_READ):
            request = {"subject": "batches", "windows": list(range(index, index + WINDOWS_PER_READ)), "is_final": True}
            self._run_final_read(request, read_bulk_subject)

    def _choose_shape(self, generator: random.Random) -> str:
        """A worker of release 0.5 can lose rows of a union, so those shapes wait for the end of an upgrade."""
        is_upgrading = bool(self.cluster.earlier_commands)
        return generator.choice([shape for shape in SHAPES if not (is_upgrading and shape.startswith("union"))])

    def _create_batch(self, generator: random.Random, element: int, _: Mode) -> Append:
        window_index, shape = self._get_window_index(), self._choose_shape(generator)
        if generator.random() < 0.4:
            return create_copy_batch(window_index, element, generator.random() < 0.7)
        sql = f"INSERT INTO batches SELECT {window_index}, * FROM ({format_query(shape, element)}) b"
        return Append(
            {"collections": [f"batches/{window_index}"], "shape": shape},
            lambda client, timeout_seconds, is_retry: execute_bulk_write(sql, timeout_seconds, is_retry, client),
        )

    def _run_replacer(self, table: str) -> None:
        session = Session(self, False)
        for value in itertools.count(1):
            if not self._pause_unless_stopped(session, 2.5):
                return
            shape = self._choose_shape(session.random)
            form, sql = session.random.choice(list(list_replacements(table, format_query(shape, value)).items()))
            timeout_seconds = session.random.choice([session.random.uniform(0.5, 5)] + [DEFAULT_TIMEOUT_SECONDS] * 5)
            request = {"registers": [table], "value": value, "shape": shape, "form": form}
            session.run_operation("assign", request, partial(execute_bulk_write, sql, timeout_seconds, False))

    def _run_reader(self) -> None:
        session = Session(self, False)
        while self._pause_unless_stopped(session, 0.7):
            window_index = self._get_window_index()
            subject = session.random.choice(["batches", "bulk_registers", "bulk_registers"])
            request = {"subject": subject, "windows": sorted({max(0, window_index - 1), window_index})}
            session.run_operation("read", request, partial(read_bulk_subject, request), 0.2)
