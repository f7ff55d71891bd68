"""A libpq client with a timeout of its own, after which it closes its connection."""

from __future__ import annotations

import random
import re
import select
import socket
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Literal, get_args

from psycopg import OperationalError, pq

from cluster import Cluster

Protocol = Literal["simple", "pipeline", "prepared", "flush"]
"""The last three use the extended protocol. "flush" sends Flush, and reads all results before it sends Sync."""

PROTOCOLS: tuple[Protocol, ...] = get_args(Protocol)
DEFAULT_TIMEOUT_SECONDS = 100.0
CONNECT_TIMEOUT_SECONDS = 3.0
INT4_OID = 23
PADDING_SIZES = (9_000, 70_000, 140_000, 1_000_000)
PARAMETER_PATTERN = re.compile(r"\$<(\d+)>")


class StatementError(Exception):
    """sql_state is None if the connection was lost, and "timeout" if the client closed it."""

    def __init__(self, sql_state: str | None, message: str) -> None:
        super().__init__(message)
        self.sql_state = sql_state


@dataclass
class Result:
    rows: list[list[str | None]]
    command_tag: str


def mark_parameter(value: int) -> str:
    """Returns a marker that becomes a literal in the simple protocol, and a parameter in the extended protocol."""
    return f"$<{value}>"


def extract_parameters(sql: str) -> tuple[bytes, list[bytes]]:
    values: list[bytes] = []

    def replace_marker(match: re.Match[str]) -> str:
        values.append(match[1].encode())
        return f"${len(values)}"

    return PARAMETER_PATTERN.sub(replace_marker, sql).encode(), values


def open_connection(connection_string: str) -> pq.abc.PGconn:
    """Polls, because PGconn.connect holds the GIL while it waits, which would stop all other clients."""
    connection = pq.PGconn.connect_start(connection_string.encode())
    deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
    status: int = pq.PollingStatus.WRITING
    while status != pq.PollingStatus.OK:
        is_failed = status == pq.PollingStatus.FAILED or connection.status == pq.ConnStatus.BAD
        events = select.POLLIN if status == pq.PollingStatus.READING else select.POLLOUT
        if is_failed or not wait_for_socket(connection, events, deadline):
            connection.finish()
            raise StatementError(None, "could not connect")
        status = connection.connect_poll()
    return connection


def wait_for_socket(connection: pq.abc.PGconn, events: int, deadline: float) -> bool:
    poller = select.poll()
    poller.register(connection.socket, events)
    return bool(poller.poll(max(0.0, deadline - time.monotonic()) * 1000))


class Client:
    def __init__(
        self, url: str, worker_name: str, protocol: Protocol = "simple", long_request_probability: float = 0.0
    ) -> None:
        """url must have the password as a parameter."""
        self.worker_name = worker_name
        self.protocol = protocol
        self.statement_times: list[tuple[str, float]] = []
        self._deadline = 0.0
        self._error: StatementError | None = None
        self._prepared_names: dict[bytes, bytes] = {}
        self._connection = open_connection(f"{url}&gssencmode=disable")
        self._connection.notice_handler = lambda _: None
        self._connection.nonblocking = 1
        self._long_request_probability = long_request_probability
        self.is_open = True

    def execute_sql(self, sql: str, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> list[Result]:
        """Sends the statements of sql, which "; " separates, as one query message or one pipeline."""
        send_request = self._send_query if self.protocol == "simple" else self._send_pipeline
        return self._run_request(sql, timeout_seconds, lambda: send_request(sql + self._choose_padding()))

    def copy_rows(
        self, sql: str, chunks: Iterable[str], timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> list[Result]:
        return self._run_request(sql, timeout_seconds, lambda: self._send_query(sql, chunks))

    def is_in_transaction(self) -> bool:
        return self.is_open and self._connection.transaction_status != pq.TransactionStatus.IDLE

    def close_connection(self) -> None:
        """Closes with or without a Terminate message."""
        if self.is_open:
            self.is_open = False
            if random.random() < 0.5 and self._connection.status == pq.ConnStatus.OK:
                with socket.fromfd(self._connection.socket, socket.AF_INET, socket.SOCK_STREAM) as duplicate:
                    try:
                        duplicate.shutdown(socket.SHUT_RDWR)
                    except OSError:
                        pass
            self._connection.finish()

    def _choose_padding(self) -> str:
        """Returns a comment that makes a request span several reads of the server, or an empty string."""
        is_long = random.random() < self._long_request_probability
        return f" /* {'x' * random.choice(PADDING_SIZES)} */" if is_long else ""

    def _flush_output(self) -> None:
        while self._connection.flush():
            self._wait_for_events(select.POLLIN | select.POLLOUT)

    def _wait_for_events(self, events: int) -> None:
        if not wait_for_socket(self._connection, events, self._deadline):
            self.close_connection()
            raise StatementError("timeout", "the client closed its connection")
        self._connection.consume_input()

    def _run_request(self, sql: str, timeout_seconds: float, send_request: Callable[[], list[Result]]) -> list[Result]:
        start_time = time.monotonic()
        self._deadline, self._error = start_time + timeout_seconds, None
        try:
            results = send_request()
        except OperationalError as error:
            self.close_connection()
            raise self._error or StatementError(None, str(error)) from error
        finally:
            self.statement_times.append((sql[:30], round((time.monotonic() - start_time) / (sql.count("; ") + 1), 3)))
        if self._connection.status != pq.ConnStatus.OK:
            self.close_connection()
        if self._error:
            raise self._error
        return results

    def _send_query(self, sql: str, copy_chunks: Iterable[str] = ()) -> list[Result]:
        self._connection.send_query(PARAMETER_PATTERN.sub(r"\1", sql).encode())
        return self._receive_results(copy_chunks)

    def _send_pipeline(self, sql: str) -> list[Result]:
        connection = self._connection
        connection.enter_pipeline_mode()
        new_names: dict[bytes, bytes] = {}
        execution_flags: list[bool] = []
        for text, values in map(extract_parameters, sql.split("; ")):
            types = [INT4_OID] * len(values)
            if self.protocol == "prepared" and values:
                name = self._prepared_names.get(text) or new_names.get(text)
                if name is None:
                    name = new_names[text] = f"statement_{random.getrandbits(60)}".encode()
                    connection.send_prepare(name, text, types)
                    execution_flags.append(False)
                connection.send_query_prepared(name, values)
            else:
                connection.send_query_params(text, values, types)
            execution_flags.append(True)
        if self.protocol == "flush":
            connection.send_flush_request()
        else:
            connection.pipeline_sync()
        results = [result for is_execution in execution_flags for result in self._receive_results() if is_execution]
        if self.protocol == "flush":
            connection.pipeline_sync()
        while (result := self._receive_result()) is None or result.status != pq.ExecStatus.PIPELINE_SYNC:
            if connection.status != pq.ConnStatus.OK:
                raise OperationalError("the connection was lost before ReadyForQuery")
        connection.exit_pipeline_mode()
        if not self._error:
            self._prepared_names |= new_names
        return results

    def _receive_results(self, copy_chunks: Iterable[str] = ()) -> list[Result]:
        results = []
        while (result := self._receive_result()) is not None:
            if result.status == pq.ExecStatus.COPY_IN:
                for chunk in copy_chunks:
                    self._connection.put_copy_data(chunk.encode())
                    self._flush_output()
                self._connection.put_copy_end()
            else:
                values = [
                    [result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples)
                ]
                rows = [[None if value is None else value.decode() for value in row] for row in values]
                results.append(Result(rows, (result.command_status or b"").decode()))
        return results

    def _receive_result(self) -> pq.abc.PGresult | None:
        """Stores the first error of the request in _error."""
        connection = self._connection
        self._flush_output()
        while connection.is_busy():
            self._wait_for_events(select.POLLIN)
        result = connection.get_result()
        if result is not None and result.status == pq.ExecStatus.FATAL_ERROR and not self._error:
            sql_state = result.error_field(pq.DiagnosticField.SQLSTATE)
            self._error = StatementError(sql_state.decode() if sql_state else None, result.error_message.decode()[:400])
        return result


def open_client(cluster: Cluster, worker_name: str, protocol: Protocol = "simple", user: str = "admin") -> Client:
    url = f"{cluster.get_url(worker_name, user)}&password={cluster.get_admin_password()}"
    return Client(url, worker_name, protocol, cluster.long_request_probability)
