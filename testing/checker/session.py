"""Sessions that record their operations, and the threads that run them."""

from __future__ import annotations

import itertools
import random
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any

from client import DEFAULT_TIMEOUT_SECONDS, PROTOCOLS, Client, StatementError, open_client
from cluster import Cluster
from history import Operation, Recorder
from schema import DISCARDED_ELEMENT, WINDOW_SECONDS, Mode

UNKNOWN_STATES = (None, "timeout", "40003", "57P01")

Fields = dict[str, Any]
Action = Callable[[Client], Fields | None]


@dataclass(frozen=True)
class Append:
    request: Fields
    run_attempt: Callable[[Client, float, bool], Fields | None]
    """Takes the client, the timeout of the commit in seconds, and whether the attempt is a retry."""


AppendFactory = Callable[[random.Random, int, Mode], Append]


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


class Session:
    """min_metadata_version carries a session over a reconnection, if is_carried."""

    _ids = itertools.count(1)

    def __init__(
        self, pool: ClientPool, prefers_first_workers: bool, is_carried: bool = False, user: str = "admin"
    ) -> None:
        self.random = random.Random(pool.random.random())
        self.client: Client | None = None
        self.protocols = PROTOCOLS
        self._pool = pool
        self._prefers_first_workers = prefers_first_workers
        self._is_carried = is_carried
        self._user = user
        self._session_id = next(Session._ids)
        self._highest_version = 0

    def run_operation(
        self, kind: str, request: Fields, action: Action, reconnect_probability: float = 0.03
    ) -> Operation | None:
        """Returns None, and records nothing, if no connection could be opened."""
        recorder = self._pool.recorder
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
        cluster, generator = self._pool.cluster, self.random
        if not cluster.admits_clients:
            return None
        names = cluster.list_names("worker")
        is_restricted = self._prefers_first_workers and generator.random() < 0.85
        if not self._is_carried:
            self._session_id, self._highest_version = next(Session._ids), 0
        try:
            self.client = open_client(
                cluster,
                generator.choice(names[:2] if is_restricted else names),
                generator.choice(self.protocols),
                self._user,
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


class ClientPool(ABC):
    """Runs each function of list_loops on a thread of its own."""

    _elements = itertools.count(DISCARDED_ELEMENT + 1)

    def __init__(self, cluster: Cluster, recorder: Recorder, seed: int, pause_factor: float) -> None:
        """pause_factor multiplies the pauses between the operations of each client."""
        self.cluster = cluster
        self.recorder = recorder
        self.random = random.Random(seed)
        self._pause_factor = pause_factor
        self._stop_event = threading.Event()
        self._threads: list[threading.Thread] = []

    @staticmethod
    def list_setup_statements(cluster: Cluster) -> list[str]:
        """Returns the statements that run before the first fault."""
        return []

    @abstractmethod
    def list_loops(self) -> list[Callable[[], None]]:
        """Each function returns once _pause_unless_stopped returns False."""

    def run_final_reads(self) -> None:
        """Runs after the clients of all pools have stopped."""

    def start_clients(self) -> None:
        self._threads = [
            threading.Thread(target=self._run_guarded, args=(loop,), daemon=True) for loop in self.list_loops()
        ]
        for thread in self._threads:
            thread.start()

    def request_stop(self) -> None:
        self._stop_event.set()

    def join_clients(self) -> None:
        for thread in self._threads:
            thread.join(2 * DEFAULT_TIMEOUT_SECONDS)

    def _run_final_read(self, request: Fields, read_rows: Callable[[Fields, Client], Fields]) -> None:
        operation = Session(self, False).run_operation("read", request, partial(read_rows, request))
        if operation is None or operation.outcome != "ok":
            self.recorder.record_anomaly(
                "P6.final_read", f"{request['subject']}: {operation and operation.error_message}"
            )

    def _run_guarded(self, loop: Callable[[], None]) -> None:
        try:
            loop()
        except Exception as error:
            self.recorder.record_anomaly("harness", repr(error))
            raise

    def _get_window_index(self) -> int:
        return int(self.recorder.get_time() / WINDOW_SECONDS)

    def _pause_unless_stopped(self, session: Session, max_pause_seconds: float) -> bool:
        """Returns False once request_stop has been called."""
        return not self._stop_event.wait(session.random.uniform(0, max_pause_seconds * self._pause_factor))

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
