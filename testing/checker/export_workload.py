"""Exports the tables of the main workload to Iceberg during the faults, and records each snapshot as a read.

pyiceberg reads the snapshot, and DuckDB runs the query of the read on its rows.
"""

from __future__ import annotations

import itertools
from collections.abc import Callable
from dataclasses import replace

from backup_workload import run_recorded_command
from client import PARAMETER_PATTERN
from history import Operation
from reads import UNKNOWN_VERSION, create_read_query, decode_reply
from session import ClientPool, Session

EXPORTED_TABLES = ("stream", "claims", "lists", "moving", "registers")


class ExportWorkload(ClientPool):
    _session_ids = itertools.count(-2, -2)

    def list_loops(self) -> list[Callable[[], None]]:
        return [self._run_exports]

    def _run_exports(self) -> None:
        cluster, session = self.cluster, Session(self, False)
        while self._pause_unless_stopped(session, 0.5):
            name, table = session.random.choice(cluster.list_names("worker")), session.random.choice(EXPORTED_TABLES)
            arguments = ["--url", cluster.get_url(name), "--table", table, cluster.directory / "export" / table]
            export = run_recorded_command(
                self, "export", name, "export", "--format", "iceberg", "--retain-hours", 0, *arguments
            )
            if export.outcome == "ok":
                self._record_snapshot(export, table)

    def _record_snapshot(self, export: Operation, table: str) -> None:
        # Only this workload needs the two libraries.
        import duckdb
        from pyiceberg.table import StaticTable

        request = {"subject": table, "windows": list(range(self._get_window_index() + 1)), "source": "export"}
        query, collection_names = create_read_query(request)
        snapshot = StaticTable.from_metadata(str(self.cluster.directory / "export" / table)).scan().to_arrow()
        with duckdb.connect(config={"threads": 1}) as connection:
            connection.register(table, snapshot)
            rows = [list(row) for row in connection.execute(PARAMETER_PATTERN.sub(r"\1", query)).fetchall()]
        reply = decode_reply(request, collection_names, [*rows, ["version", str(UNKNOWN_VERSION)]])
        self.recorder.record_event(
            replace(export, kind="read", session_id=next(self._session_ids), request=request, reply=reply)
        )
