"""Trials of a change of a table, whose outcome is often unknown, and a later COPY or INSERT by another session.

Each trial has a schema of its own. If the write is acknowledged, a later query tells whether the change took effect after it.
"""

from __future__ import annotations

import itertools
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from client import DEFAULT_TIMEOUT_SECONDS, Client
from cluster import Cluster
from session import ClientPool, Fields, Session, execute_requests

CLIENT_COUNT = 8
LOADER_ROLE = "loader"
PENDING_TRIAL_COUNT = 2
"""The trials between a write and its observation, during which a late change can take effect."""
CLOSE_DELAY_SECONDS = 2.5
"""Exceeds the times of "Writes after a disconnect" in docs/clients.md, unless a commit needs several probes."""
COLUMNS = "(a numeric(8,1), b numeric(8,1))"
CREATE_TABLE = f"CREATE TABLE {{s}}.t {COLUMNS}; GRANT ALL ON {{s}}.t TO {LOADER_ROLE}"
IS_EMPTY = "SELECT count(*) = 0 FROM {s}.t"
WRITES = {
    "copy": "COPY {s}.t (a, b) FROM STDIN",
    "values": "INSERT INTO {s}.t (a, b) VALUES (1.25, 2), (1.25, 2)",
    "select": "INSERT INTO {s}.t (a, b) SELECT 1.25, 2 FROM generate_series(1, 2)",
}
COPY_TEXT = "1.25\t2\n" * 2


@dataclass(frozen=True)
class Change:
    """In both statements, {s} stands for the schema of the trial."""

    sql: str
    misorder_query: str
    """Returns true if sql has taken effect, and the acknowledged write has not seen it."""
    conflicts_with_append: bool = False
    expected_states: tuple[str, ...] = ()
    """The errors of a write that sees the change."""


CHANGES = {
    "rename": Change("ALTER TABLE {s}.t RENAME TO u", "SELECT to_regclass('{s}.u') IS NOT NULL", True, ("42P01",)),
    "rotate": Change(f"ALTER TABLE {{s}}.t RENAME TO u; {CREATE_TABLE}", IS_EMPTY, True),
    "drop": Change("DROP TABLE {s}.t", "SELECT to_regclass('{s}.t') IS NULL", True, ("42P01",)),
    "recreate": Change(f"DROP TABLE {{s}}.t; {CREATE_TABLE}", IS_EMPTY, True, ("42P01",)),
    "truncate": Change("TRUNCATE {s}.t", IS_EMPTY, True),
    "swap_columns": Change(
        "ALTER TABLE {s}.t RENAME a TO c; ALTER TABLE {s}.t RENAME b TO a; ALTER TABLE {s}.t RENAME c TO b",
        f"{IS_EMPTY} WHERE b = 2",
        True,
    ),
    "replace_column": Change("ALTER TABLE {s}.t DROP b; ALTER TABLE {s}.t ADD b int", f"{IS_EMPTY} WHERE b = 2", True),
    "widen_column": Change(
        "ALTER TABLE {s}.t ALTER a TYPE numeric(10,3)", "SELECT count(*) > 0 FROM {s}.t WHERE a::text = '1.300'"
    ),
    "add_key": Change(
        "ALTER TABLE {s}.t ADD PRIMARY KEY (b)",
        "SELECT count(*) > 0 FROM pg_constraint WHERE conrelid = '{s}.t'::regclass AND contype = 'p'",
        True,
        ("23505",),
    ),
    "enable_row_security": Change(
        "ALTER TABLE {s}.t ENABLE ROW LEVEL SECURITY",
        "SELECT relrowsecurity FROM pg_class WHERE oid = '{s}.t'::regclass",
        expected_states=("42501", "0A000"),
    ),
    "revoke": Change(
        f"REVOKE INSERT ON {{s}}.t FROM {LOADER_ROLE}",
        f"SELECT NOT has_table_privilege('{LOADER_ROLE}', '{{s}}.t', 'INSERT')",
        expected_states=("42501",),
    ),
}


def execute_write(sql: str, client: Client) -> None:
    if sql.startswith("COPY"):
        client.copy_rows(sql, [COPY_TEXT])
    else:
        client.execute_sql(sql)


def read_order(sql: str, client: Client) -> Fields:
    return {"is_misordered": client.execute_sql(sql)[0].rows[0][0] == "t"}


class OrderingWorkload(ClientPool):
    _trial_ids = itertools.count(1)

    @staticmethod
    def list_setup_statements(cluster: Cluster) -> list[str]:
        return [f"CREATE ROLE {LOADER_ROLE} LOGIN PASSWORD '{cluster.get_admin_password()}'"]

    def list_loops(self) -> list[Callable[[], None]]:
        return [self._run_trials] * CLIENT_COUNT

    def _run_trials(self) -> None:
        owner, loader = Session(self, False), Session(self, False, user=LOADER_ROLE)
        pending_queries: deque[tuple[str, str]] = deque()
        finished_schemas: list[str] = []
        while self._pause_unless_stopped(owner, 0.2):
            schema = f"trial_{next(self._trial_ids)}"
            setup = f"CREATE SCHEMA {{s}}; GRANT USAGE ON SCHEMA {{s}} TO {LOADER_ROLE}; {CREATE_TABLE}".format(
                s=schema
            )
            setup += "".join(f"; DROP SCHEMA IF EXISTS {name} CASCADE" for name in finished_schemas)
            operation = owner.run_operation(
                "order_setup", {"schema": schema}, partial(execute_requests, [setup], DEFAULT_TIMEOUT_SECONDS)
            )
            if not operation or operation.outcome != "ok":
                continue
            finished_schemas.clear()
            if query := self._run_trial(owner, loader, schema):
                pending_queries.append((schema, query))
            else:
                finished_schemas.append(schema)
            if len(pending_queries) > PENDING_TRIAL_COUNT:
                schema, query = pending_queries[0]
                operation = owner.run_operation("order_read", {"schema": schema}, partial(read_order, query))
                if operation and operation.outcome == "ok":
                    finished_schemas.append(pending_queries.popleft()[0])

    def _run_trial(self, owner: Session, loader: Session, schema: str) -> str | None:
        """Returns the misorder_query of the trial if its write was acknowledged."""
        form, change = owner.random.choice(list(CHANGES.items()))
        request: Fields = {"schema": schema, "form": form, "conflicts_with_append": change.conflicts_with_append}
        action = partial(execute_requests, [change.sql.format(s=schema)], owner.choose_timeout())
        operation = owner.run_operation("ordered_change", request, action)
        if operation is None:
            return None
        if operation.outcome == "unknown" and operation.sql_state != "40003":
            time.sleep(CLOSE_DELAY_SECONDS)
        write_form = owner.random.choice(["copy", *WRITES])
        request = {"schema": schema, "form": write_form, "expected_states": change.expected_states}
        action = partial(execute_write, WRITES[write_form].format(s=schema))
        while not self._stop_event.is_set():
            operation = loader.run_operation("ordered_write", request, action)
            if operation and operation.sql_state != "57P03":
                return change.misorder_query.format(s=schema) if operation.outcome == "ok" else None
            time.sleep(0.1)
        return None
