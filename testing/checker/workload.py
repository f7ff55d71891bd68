"""The recorded clients.

An "append" adds a unique element to collections. An "assign" gives single-writer registers a higher value. A "read" returns
collections, registers and the metadata version. A "restructure" changes definitions or moves rows, and must preserve the result of
every read. A retry under a label or a producer sequence has the element of its first attempt.
"""

from __future__ import annotations

import itertools
import random
import threading
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any, Literal

from client import DEFAULT_TIMEOUT_SECONDS, PROTOCOLS, Client, StatementError, mark_parameter
from cluster import Cluster
from history import Operation, Recorder

LIST_ROW_COUNT = 120_000
PARTITION_COUNT = 3
WINDOW_SECONDS = 8
KEYS_PER_WINDOW = 6
CLAIMS_PER_SECOND = 4
UPSERT_WRITER_COUNT = 6
UNKNOWN_STATES = (None, "timeout", "40003", "57P01")
DEFINITION_REGISTERS = ("function", "view", "materialized", "overwrite", "swap", "reload", "refill")
SUBJECTS = ("stream", "claims", "lists", "moving", "loads", "registers", "definitions", "totals")
LOAD_COLUMNS = "collection, window_index, element, negated"
DISCARDED_ELEMENT = 0
"""Written only between a SAVEPOINT and its ROLLBACK TO, so no read may return it."""

Fields = dict[str, Any]
Action = Callable[[Client], Fields | None]
Mode = Literal["plain", "cancel", "producer", "label"]
STREAM_MODES: tuple[Mode, ...] = ("plain", "plain", "cancel", "producer", "producer", "producer", "label")
LIST_MODES: tuple[Mode, ...] = ("plain", "plain", "producer", "label")
LOAD_MODES: tuple[Mode, ...] = ("plain", "cancel", "producer")


@dataclass(frozen=True)
class Append:
    request: Fields
    run_attempt: Callable[[Client, float, bool], Fields | None]
    """Takes the client, the timeout of the commit in seconds, and whether the attempt is a retry."""


AppendFactory = Callable[[random.Random, int, Mode], Append]


def create_schema(cluster: Cluster) -> None:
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
    client = Client(cluster, "worker-1")
    for statement in statements:
        client.execute_sql(statement)
    client.close_connection()


def list_window_keys(window_index: int) -> list[int]:
    return [(window_index * KEYS_PER_WINDOW + offset) * 101 % LIST_ROW_COUNT for offset in range(KEYS_PER_WINDOW)]


def join_parameters(values: list[int]) -> str:
    return ", ".join(map(mark_parameter, values))


def execute_requests(requests: list[str], timeout_seconds: float, client: Client) -> None:
    """Only the last of requests, which commits, has timeout_seconds."""
    for sql in requests[:-1]:
        client.execute_sql(sql)
    client.execute_sql(requests[-1], timeout_seconds)


def create_sql_append(collection_names: list[str], requests: list[str]) -> Append:
    return Append(
        {"collections": collection_names, "sql": requests},
        lambda client, timeout_seconds, _: execute_requests(requests, timeout_seconds, client),
    )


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


class Session:
    """min_metadata_version carries a session over a reconnection, if is_carried."""

    _ids = itertools.count(1)

    def __init__(self, workload: Workload, prefers_first_workers: bool, is_carried: bool = False) -> None:
        self.random = random.Random(workload.random.random())
        self.client: Client | None = None
        self.protocols = PROTOCOLS
        self._workload = workload
        self._prefers_first_workers = prefers_first_workers
        self._is_carried = is_carried
        self._session_id = next(Session._ids)
        self._highest_version = 0

    def run_operation(
        self, kind: str, request: Fields, action: Action, reconnect_probability: float = 0.03
    ) -> Operation | None:
        """Returns None, and records nothing, if no connection could be opened."""
        recorder = self._workload.recorder
        if self.client and self.random.random() < reconnect_probability:
            self.client.close_connection()
        client = self.client if self.client and self.client.is_open else self._open_client()
        if client is None:
            time.sleep(0.1)
            return None
        client.statement_times = []
        operation = Operation(kind, self._session_id, client.worker_name, client.protocol, recorder.get_time(), request)
        try:
            operation.reply = action(client) or {}
            operation.outcome = "ok"
            if "as_of" not in request:
                self._highest_version = max(self._highest_version, operation.reply.get("version", 0))
        except StatementError as error:
            operation.sql_state, operation.error_message = error.sql_state, str(error)
            operation.outcome = "unknown" if error.sql_state in UNKNOWN_STATES else "failed"
        operation.end_time = recorder.get_time()
        operation.statement_times = client.statement_times
        recorder.record_event(operation)
        if client.is_in_transaction():
            client.close_connection()
        return operation

    def choose_timeout(self) -> float:
        return self.random.choice(
            [self.random.uniform(0, 0.15), self.random.uniform(0.5, 4)] + [DEFAULT_TIMEOUT_SECONDS] * 5
        )

    def _open_client(self) -> Client | None:
        cluster, generator = self._workload.cluster, self.random
        if not cluster.admits_clients:
            return None
        names = cluster.list_names("worker")
        is_restricted = self._prefers_first_workers and generator.random() < 0.85
        if not self._is_carried:
            self._session_id, self._highest_version = next(Session._ids), 0
        try:
            self.client = Client(
                cluster, generator.choice(names[:2] if is_restricted else names), generator.choice(self.protocols)
            )
            self.client.execute_sql(
                f"SET sync_mode = {generator.choice(['on', 'off'])}; SET min_metadata_version = {self._highest_version};"
                f" SET deletion_vectors = {generator.choice(['auto', 'auto', 'always'])};"
                f" SET query_cache = {generator.choice(['on', 'on', 'off'])}",
                5,
            )
            return self.client
        except StatementError:
            if self.client:
                self.client.close_connection()
            return None


class Workload:
    def __init__(self, cluster: Cluster, recorder: Recorder, seed: int, pause_factor: float) -> None:
        """pause_factor multiplies the pauses between the operations of each client."""
        self.cluster = cluster
        self.recorder = recorder
        self.random = random.Random(seed)
        self._pause_factor = pause_factor
        self._elements = itertools.count(DISCARDED_ELEMENT + 1)
        self._stop_event = threading.Event()
        self._threads: list[threading.Thread] = []
        self._recent_reads: deque[Operation] = deque(maxlen=150)

    def start_clients(self) -> None:
        groups: list[tuple[str, tuple[Mode, ...], AppendFactory, float]] = [
            ("stream", STREAM_MODES, self._create_stream_append, 0.12),
            ("list", LIST_MODES, self._create_list_append, 0.4),
            ("claim", ("plain",) * 4, self._create_claim, 0.4),
            ("load", LOAD_MODES, self._create_load, 4.0),
        ]
        loops: list[Callable[[], None]] = [
            partial(self._run_appender, f"{name}-{index}", mode, create_append, max_pause_seconds)
            for name, modes, create_append, max_pause_seconds in groups
            for index, mode in enumerate(modes)
        ]
        loops += [partial(self._run_upserter, index) for index in range(UPSERT_WRITER_COUNT)]
        loops += [partial(self._run_definer, name) for name in DEFINITION_REGISTERS]
        loops += [self._run_reader] * 4 + [
            self._run_time_traveller,
            self._run_temporary_session,
            self._run_restructurer,
        ]
        self._threads = [threading.Thread(target=self._run_guarded, args=(loop,), daemon=True) for loop in loops]
        for thread in self._threads:
            thread.start()

    def stop_clients(self) -> None:
        self._stop_event.set()
        for thread in self._threads:
            thread.join(2 * DEFAULT_TIMEOUT_SECONDS)

    def run_final_reads(self) -> None:
        window_indexes = list(range(self._get_window_index() + 1))
        for subject in SUBJECTS * 2:
            request = {"subject": subject, "windows": window_indexes, "is_final": True}
            operation = Session(self, False).run_operation("read", request, partial(read_subject, request))
            if operation is None or operation.outcome != "ok":
                self.recorder.record_anomaly("P6.final_read", f"{subject}: {operation and operation.error_message}")

    def _run_guarded(self, loop: Callable[[], None]) -> None:
        try:
            loop()
        except Exception as error:
            self.recorder.record_anomaly("harness", repr(error))
            raise

    def _get_window_index(self) -> int:
        return int(self.recorder.get_time() / WINDOW_SECONDS)

    def _pause_unless_stopped(self, session: Session, max_pause_seconds: float) -> bool:
        """Returns False once stop_clients has been called."""
        return not self._stop_event.wait(session.random.uniform(0, max_pause_seconds * self._pause_factor))

    def _choose_collections(self, table: str, generator: random.Random) -> list[tuple[str, int]]:
        """Returns the name and the window index of one collection in each of the last two windows."""
        window_index = self._get_window_index()
        return [
            (f"{table}/{index}/{generator.randrange(2)}", index) for index in {window_index, max(0, window_index - 1)}
        ]

    def _create_stream_append(self, generator: random.Random, element: int, _: Mode) -> Append:
        collections = self._choose_collections("stream", generator)
        rows = [f"('{name}', {join_parameters([index, element])})" for name, index in collections]
        insert = "INSERT INTO stream (collection, window_index, element)"
        first, last = f"{insert} VALUES {rows[0]}", f"{insert} VALUES {rows[-1]}" if len(rows) > 1 else "SELECT 1"
        discarded = f"{insert} VALUES ('{collections[0][0]}', {collections[0][1]}, {DISCARDED_ELEMENT})"
        requests = generator.choice(
            [[f"{insert} VALUES {', '.join(rows)}"]] * 3
            + [
                [f"{insert} SELECT * FROM (VALUES {', '.join(rows)}) v"],
                [f"{first}; {last}"],
                [f"BEGIN; {first}", f"{last}; COMMIT"],
                [f"BEGIN; {first}; SAVEPOINT s; {discarded}; ROLLBACK TO s; {last}", "COMMIT"],
            ]
        )
        return create_sql_append([name for name, _ in collections], requests)

    def _create_load(self, generator: random.Random, element: int, _: Mode) -> Append:
        collections = self._choose_collections("loads", generator)
        names = [name for name, _ in collections]
        rows = [
            f"('{name}', {join_parameters([index, element])}, -{mark_parameter(element)})"
            for name, index in collections
        ]
        insert = f"INSERT INTO loads ({LOAD_COLUMNS})"
        if generator.random() < 0.3:
            text = "".join(f"{name}\t{index}\t{element}\t{-element}\n" for name, index in collections)

            def run_copy(client: Client, timeout_seconds: float, _: bool) -> None:
                client.copy_rows(f"COPY loads ({LOAD_COLUMNS}) FROM STDIN", text, timeout_seconds)

            return Append({"collections": names, "sql": "COPY"}, run_copy)
        inserts = [f"{insert} VALUES {row}" for row in rows]
        return create_sql_append(
            names,
            generator.choice(
                [
                    [f"{insert} VALUES {', '.join(rows)}"],
                    [f"{insert} SELECT * FROM (VALUES {', '.join(rows)}) v"],
                    ["; ".join(inserts)],
                    ["BEGIN", *inserts, "COMMIT"],
                    [f"BEGIN; {inserts[0]}; SAVEPOINT s", *inserts[1:], "SELECT pg_sleep(0.3)", "COMMIT"],
                    ["BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM claims", *inserts, "COMMIT"],
                ]
            ),
        )

    def _create_claim(self, generator: random.Random, element: int, _: Mode) -> Append:
        key = int(self.recorder.get_time() * CLAIMS_PER_SECOND)
        insert = f"INSERT INTO claims (key, part, element) VALUES ({join_parameters([key, key % 2, element])})"
        sql = generator.choice([insert, insert, f"BEGIN; {insert}; COMMIT", f"{insert} ON CONFLICT DO NOTHING"])

        def run_claim(client: Client, timeout_seconds: float, _: bool) -> None:
            if client.execute_sql(sql, timeout_seconds)[0].command_tag == "INSERT 0 0":
                raise StatementError("23505", "ON CONFLICT DO NOTHING inserted no row")

        return Append({"collections": [f"claim/{key}"], "sql": sql}, run_claim)

    def _create_list_append(self, generator: random.Random, element: int, mode: Mode) -> Append:
        table = generator.choice(["lists", "lists", "moving"])
        keys = sorted(generator.sample(list_window_keys(self._get_window_index()), generator.choice([1, 2])))
        key_list, codes = join_parameters(keys), ", ".join(f"md5('{key}')" for key in keys)
        columns = "key, part, code, elements, element_count"
        assignment = (
            f"elements = t.elements || ' ' || {mark_parameter(element)}::text, element_count = t.element_count + 1"
        )
        rows = ", ".join(f"({key}, {key % PARTITION_COUNT}, md5('{key}'), ' {element}', 1)" for key in keys)
        statements = {
            "update": f"UPDATE {table} t SET {assignment} WHERE key IN ({key_list})",
            "indexed": f"UPDATE {table} t SET {assignment} WHERE code IN ({codes})",
            "merge": f"MERGE INTO {table} t USING unnest(ARRAY[{key_list}]) s(key) ON t.key = s.key"
            f" WHEN MATCHED THEN UPDATE SET {assignment}",
        }
        if table == "lists":
            statements[
                "upsert"
            ] = f"INSERT INTO lists AS t ({columns}) VALUES {rows} ON CONFLICT (key, part) DO UPDATE SET {assignment}"
        else:
            statements[
                "move"
            ] = f"UPDATE moving t SET {assignment}, part = (part + 1) % {PARTITION_COUNT} WHERE key IN ({key_list})"
        form = generator.choice(sorted(statements) + ["reinsert", "repeatable"] * (mode == "plain"))

        def run_statement(client: Client, timeout_seconds: float, is_retry: bool) -> Fields:
            row_count = int(client.execute_sql(statements[form], timeout_seconds)[0].command_tag.split()[-1])
            return {
                "row_count": row_count,
                "expected_row_count": row_count if is_retry and row_count == 0 else len(keys),
            }

        def run_transaction(client: Client, timeout_seconds: float, _: bool) -> Fields:
            if form == "reinsert":
                old_rows = client.execute_sql(
                    f"BEGIN; DELETE FROM {table} WHERE key IN ({key_list}) RETURNING {columns}"
                )[1].rows
            else:
                old_rows = client.execute_sql(
                    f"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT {columns} FROM {table} WHERE key IN ({key_list})"
                )[1].rows
                time.sleep(generator.choice([0, 0, 0.3, 1.5]))
            for key, part, code, elements, element_count in old_rows:
                new_values = f"'{elements} {element}', {element_count} + 1"
                if form == "reinsert":
                    client.execute_sql(
                        f"INSERT INTO {table} ({columns}) VALUES ({key}, {part}, '{code}', {new_values})"
                    )
                else:
                    client.execute_sql(
                        f"UPDATE {table} SET (elements, element_count) = ({new_values}) WHERE key = {key}"
                    )
            client.execute_sql("COMMIT", timeout_seconds)
            return {"row_count": len(old_rows), "expected_row_count": len(keys)}

        request = {"collections": [f"{table}/{key}" for key in keys], "form": form}
        return Append(request, run_statement if form in statements else run_transaction)

    def _run_appender(self, name: str, mode: Mode, create_append: AppendFactory, max_pause_seconds: float) -> None:
        session = Session(self, not name.startswith("list"))
        if mode == "label":
            # A retry must have the same text, so it cannot replace parameters with literals.
            session.protocols = session.random.choice([PROTOCOLS[:1], PROTOCOLS[1:]])

        def run_attempt(append: Append, settings: str | None, is_retry: bool, client: Client) -> Fields | None:
            if settings:
                client.execute_sql(settings)
            return append.run_attempt(client, session.choose_timeout(), is_retry)

        for sequence in itertools.count():
            if not self._pause_unless_stopped(session, max_pause_seconds):
                return
            element = next(self._elements)
            append = create_append(session.random, element, mode)
            request = append.request | {"element": element, "mode": mode}
            if mode == "producer":
                request |= {"producer": name, "sequence": sequence}
            settings = {
                "producer": f"SET producer_id = '{name}'; SET producer_sequence = {sequence}",
                "label": f"SET load_label = '{name}-{sequence}'",
                "cancel": f"SET statement_timeout = {session.random.choice([5, 20, 60, 150, 1500])}",
            }.get(mode)
            for attempt_index in itertools.count():
                operation = session.run_operation(
                    "append", request, partial(run_attempt, append, settings, attempt_index > 0)
                )
                if mode not in ("producer", "label") or (operation and operation.outcome == "ok"):
                    break
                if not self._pause_unless_stopped(session, 0.1):
                    return

    def _run_upserter(self, index: int) -> None:
        session, keys = Session(self, True), [1000 * index, 1000 * index + 1]
        for value in itertools.count(1):
            if not self._pause_unless_stopped(session, 0.3):
                return
            rows = [f"({join_parameters([key, key % 2, value])})" for key in keys]
            template = "INSERT INTO registers (key, part, value) VALUES {} ON CONFLICT (key, part) DO UPDATE SET value = excluded.value"
            upsert = template.format(", ".join(rows))
            update = f"UPDATE registers SET value = {mark_parameter(value)} WHERE key IN ({join_parameters(keys)})"
            sql = session.random.choice(
                [upsert] * 5 + ["; ".join(map(template.format, rows)), f"BEGIN; {upsert}; COMMIT", update]
            )
            request = {"registers": [f"register/{key}" for key in keys], "value": value, "sql": sql}
            session.run_operation("assign", request, partial(execute_requests, [sql], session.choose_timeout()))

    def _run_definer(self, name: str) -> None:
        session = Session(self, False)
        for value in itertools.count(1):
            if not self._pause_unless_stopped(session, 1.5):
                return
            query = f"SELECT {value}::bigint AS value"
            sql = {
                "function": f"CREATE OR REPLACE FUNCTION get_function_value() RETURNS bigint RETURN {value}",
                "view": f"CREATE OR REPLACE VIEW register_view AS {query}",
                "materialized": f"UPDATE materialized_source SET value = {value}; REFRESH MATERIALIZED VIEW materialized",
                "overwrite": f"INSERT OVERWRITE overwrite {query}",
                "swap": f"CREATE TABLE swap_new AS {query}; DROP TABLE swap; ALTER TABLE swap_new RENAME TO swap",
                "reload": f"TRUNCATE reload; INSERT INTO reload VALUES ({value})",
                "refill": f"DELETE FROM refill; INSERT INTO refill VALUES ({value})",
            }[name]
            request = {"registers": [name], "value": value, "sql": sql}
            session.run_operation("assign", request, partial(execute_requests, [sql], session.choose_timeout()))

    def _run_restructurer(self) -> None:
        session = Session(self, False)
        while self._pause_unless_stopped(session, 0.6):
            form, requests = session.random.choice(list(list_restructurings(self._get_window_index()).items()))
            session.run_operation(
                "restructure", {"form": form}, partial(execute_requests, requests, DEFAULT_TIMEOUT_SECONDS)
            )

    def _run_reader(self) -> None:
        session = Session(self, False, is_carried=self.random.random() < 0.5)
        while self._pause_unless_stopped(session, 0.1):
            window_index = self._get_window_index()
            subject = session.random.choice([*SUBJECTS, "stream", "registers"])
            if session.random.random() < 0.15:
                window_index = session.random.randint(0, window_index)
            request = {"subject": subject, "windows": sorted({max(0, window_index - 1), window_index})}
            operation = session.run_operation("read", request, partial(read_subject, request), 0.2)
            if (
                operation
                and operation.outcome == "ok"
                and subject not in ("definitions", "loads")
                and session.random.random() < 0.3
            ):
                self._recent_reads.append(operation)

    def _run_time_traveller(self) -> None:
        session = Session(self, False)
        while self._pause_unless_stopped(session, 0.5):
            if self._recent_reads:
                earlier = session.random.choice(list(self._recent_reads))
                request = earlier.request | {
                    "as_of": earlier.reply["version"],
                    "original_start_time": earlier.start_time,
                }
                session.run_operation("read", request, partial(read_subject, request))

    def _run_temporary_session(self) -> None:
        """A temporary write that ends with any error is undone, so the expected sum is exact."""
        session, expected_sum = Session(self, False), 0
        owner: Client | None = None

        def read_sum(client: Client) -> Fields:
            return {"sum": int(client.execute_sql("SELECT sum(amount) FROM scratch")[0].rows[0][0] or 0)}

        while self._pause_unless_stopped(session, 1.0):
            if owner is None or owner is not session.client or not owner.is_open:
                sql, new_sum = (
                    (
                        "DROP TABLE IF EXISTS scratch; CREATE TEMP TABLE scratch PARTITIONED BY (part) AS"
                        " SELECT i % 8 AS part, 1::bigint AS amount FROM generate_series(1, 800) i"
                    ),
                    800,
                )
            elif session.random.random() < 0.5:
                session.run_operation("temporary_read", {"expected_sum": expected_sum}, read_sum, 0)
                continue
            else:
                sql, new_sum = session.random.choice(
                    [
                        ("INSERT INTO scratch VALUES (1, 5), (9, 5)", expected_sum + 10),
                        ("UPDATE scratch SET amount = amount + 1 WHERE part = 2", expected_sum + 100),
                    ]
                )
            operation = session.run_operation(
                "temporary_write", {"sql": sql}, partial(execute_requests, [sql], DEFAULT_TIMEOUT_SECONDS), 0
            )
            if operation and operation.outcome == "ok":
                owner, expected_sum = session.client, new_sum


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
            if mode == "producer" and not as_of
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
    collections: dict[str, list[int]] = {name: [] for name in collection_names}
    reply: Fields = {
        "collections": collections,
        "registers": {},
        "totals": {},
        "producers": {},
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
        elif name.startswith("producer/"):
            reply["producers"][name.removeprefix("producer/")] = numbers[0] if numbers else -1
        else:
            reply["registers"][name] = numbers[0]
    return reply
