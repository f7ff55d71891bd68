"""The recorded clients.

An "append" adds a unique element to collections. An "assign" gives single-writer registers a higher value. A "read" returns
collections, registers and the metadata version. A "restructure" changes definitions or moves rows, and must preserve the result of
every read. A retry under a label or a producer sequence has the element of its first attempt.
"""

from __future__ import annotations

import itertools
import random
import time
from collections import deque
from collections.abc import Callable
from functools import partial

from client import DEFAULT_TIMEOUT_SECONDS, Client, StatementError, mark_parameter
from cluster import Cluster
from history import Operation, Recorder
from reads import read_subject
from schema import (
    CLAIMS_PER_SECOND,
    DEFINITION_REGISTERS,
    DISCARDED_ELEMENT,
    LIST_MODES,
    LOAD_COLUMNS,
    LOAD_MODES,
    PARTITION_COUNT,
    STREAM_MODES,
    SUBJECTS,
    UPSERT_WRITER_COUNT,
    Mode,
    join_parameters,
    list_restructurings,
    list_schema_statements,
    list_window_keys,
)
from session import Append, AppendFactory, ClientPool, Fields, Session, create_sql_append, execute_requests


class Workload(ClientPool):
    def __init__(self, cluster: Cluster, recorder: Recorder, seed: int, pause_factor: float) -> None:
        super().__init__(cluster, recorder, seed, pause_factor)
        self._recent_reads: deque[Operation] = deque(maxlen=150)

    @staticmethod
    def list_setup_statements(cluster: Cluster) -> list[str]:
        return list_schema_statements()

    def list_loops(self) -> list[Callable[[], None]]:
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
        return loops

    def run_final_reads(self) -> None:
        window_indexes = list(range(self._get_window_index() + 1))
        for subject in SUBJECTS * 2:
            self._run_final_read({"subject": subject, "windows": window_indexes, "is_final": True}, read_subject)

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
                client.copy_rows(f"COPY loads ({LOAD_COLUMNS}) FROM STDIN", [text], timeout_seconds)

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
                    "grace_period_seconds": self.cluster.get_grace_period_seconds(),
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
