"""Transactions that stay open across several faults, repairs and compactions. Each client updates a table of its own."""

from __future__ import annotations

import random
from collections.abc import Callable
from functools import partial

from client import Client
from cluster import Cluster
from reads import decode_reply
from schema import Mode
from session import Append, ClientPool, Fields, Session

CLIENT_COUNT = 10
MAX_IDLE_SECONDS = 30
SLICE_COUNT = 4


def read_long_tables(request: Fields, client: Client) -> Fields:
    index = request["subject"].removeprefix("long_")
    slices = [f"long_{index}/{number}" for number in range(SLICE_COUNT)]
    rows = client.execute_sql(
        f"SELECT 'long_{index}', elements FROM long_{index} WHERE id = 0"
        f" UNION ALL SELECT 'long_{index}/' || slice, element::text FROM long_rows WHERE client_index = {index}"
        " UNION ALL SELECT 'version', metadata_version()::text"
    )[0].rows
    return decode_reply(request, [f"long_{index}", *slices], rows)


class LongWorkload(ClientPool):
    @staticmethod
    def list_setup_statements(cluster: Cluster) -> list[str]:
        return [
            "CREATE TABLE long_rows (client_index int, slice int, element int) PARTITIONED BY (slice)",
            *(
                f"CREATE TABLE long_{index} AS SELECT id, '' AS elements FROM generate_series(0, 999) id"
                for index in range(CLIENT_COUNT)
            ),
        ]

    def list_loops(self) -> list[Callable[[], None]]:
        return [
            partial(self._run_appender, f"list-{index}", "plain", partial(self._create_transaction, index), 1.0)
            for index in range(CLIENT_COUNT)
        ] + [self._run_reader, self._run_filler]

    def run_final_reads(self) -> None:
        for index in range(CLIENT_COUNT):
            self._run_final_read({"subject": f"long_{index}", "windows": [], "is_final": True}, read_long_tables)

    def _create_transaction(self, index: int, generator: random.Random, element: int, _: Mode) -> Append:
        table, isolation = f"long_{index}", generator.choice(["READ COMMITTED", "REPEATABLE READ"])
        rows = ", ".join(f"({index}, {number}, {element})" for number in range(SLICE_COUNT))
        writes = [
            f"INSERT INTO long_rows VALUES {rows}",
            f"UPDATE {table} SET elements = elements || ' {element}' WHERE id = 0",
        ]
        generator.shuffle(writes)

        def run_transaction(client: Client, timeout_seconds: float, _: bool) -> Fields:
            client.execute_sql(f"BEGIN ISOLATION LEVEL {isolation}")
            for sql in writes:
                client.execute_sql(sql)
                self._stop_event.wait(generator.uniform(0, MAX_IDLE_SECONDS) * generator.random())
            reply = read_long_tables({"subject": table}, client) if generator.random() < 0.5 else None
            client.execute_sql("COMMIT", timeout_seconds)
            counts = [elements.count(element) for elements in reply["collections"].values()] if reply else []
            return {"row_count": counts, "expected_row_count": [1] * len(counts)}

        request = {
            "collections": [table, *(f"{table}/{number}" for number in range(SLICE_COUNT))],
            "expected_states": ["72000"],
            "grace_period_seconds": self.cluster.get_grace_period_seconds(),
        }
        return Append(request, run_transaction)

    def _run_filler(self) -> None:
        """Adds small files, so that compaction retires the files of the open snapshots."""
        session = Session(self, False)
        while self._pause_unless_stopped(session, 0.3):
            sql = f"INSERT INTO long_{session.random.randrange(CLIENT_COUNT)} VALUES (-1, '')"
            session.run_operation("filler", {}, lambda client: {"tag": client.execute_sql(sql)[0].command_tag})

    def _run_reader(self) -> None:
        session = Session(self, False)
        while self._pause_unless_stopped(session, 0.2):
            request = {"subject": f"long_{session.random.randrange(CLIENT_COUNT)}", "windows": []}
            session.run_operation("read", request, partial(read_long_tables, request), 0.2)
