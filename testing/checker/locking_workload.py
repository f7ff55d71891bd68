"""Transactions that update two tables of one row each, in a random order. Their record determines the possible wait-for edges."""

from __future__ import annotations

from collections.abc import Callable
from functools import partial

from client import DEFAULT_TIMEOUT_SECONDS
from cluster import Cluster
from session import ClientPool, Session, execute_requests

CLIENT_COUNT = 3
TABLES = ("lock_a", "lock_b", "lock_c")


class LockingWorkload(ClientPool):
    @staticmethod
    def list_setup_statements(cluster: Cluster) -> list[str]:
        return [f"CREATE TABLE {table} AS SELECT 0::bigint AS update_count" for table in TABLES]

    def list_loops(self) -> list[Callable[[], None]]:
        return [self._run_transactions] * CLIENT_COUNT

    def _run_transactions(self) -> None:
        session = Session(self, False)
        while self._pause_unless_stopped(session, 0.3):
            tables = session.random.sample(TABLES, 2)
            first, second = (f"UPDATE {table} SET update_count = update_count + 1" for table in tables)
            action = partial(execute_requests, [f"BEGIN; {first}", second, "COMMIT"], DEFAULT_TIMEOUT_SECONDS)
            session.run_operation("lock", {"tables": tables}, action)
