"""The record of one run, stored as gzip-compressed JSON lines. Times are seconds since the start of the run."""

from __future__ import annotations

import gzip
import json
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

Outcome = Literal["ok", "failed", "unknown"]


@dataclass
class Operation:
    """One request with its reply. A transaction is one operation. kind selects the keys of request and reply."""

    kind: str
    session_id: int
    worker_name: str
    protocol: str
    start_time: float
    request: dict[str, Any]
    end_time: float = 0.0
    outcome: Outcome = "unknown"
    sql_state: str | None = None
    error_message: str | None = None
    reply: dict[str, Any] = field(default_factory=dict)
    statement_times: list[tuple[str, float]] = field(default_factory=list)
    """The start of the text of each request, and its duration per statement in seconds."""


@dataclass
class Fault:
    """An interval from the injection of a fault until the cluster has recovered from it."""

    kind: str
    node_names: list[str]
    start_time: float
    end_time: float = 0.0
    notes: list[str] = field(default_factory=list)


@dataclass
class Anomaly:
    """A violation that was observed outside of SQL, such as the exit of a node."""

    rule: str
    time: float
    description: str


@dataclass
class History:
    operations: list[Operation] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    anomalies: list[Anomaly] = field(default_factory=list)


class Recorder:
    """Appends events to a file. Thread-safe."""

    def __init__(self, path: Path) -> None:
        self._file = gzip.open(path, "wt", compresslevel=1)
        self._lock = threading.Lock()
        self._start_time = time.monotonic()
        self.start_unix_time = time.time()

    def get_time(self) -> float:
        return time.monotonic() - self._start_time

    def record_event(self, event: Operation | Fault | Anomaly) -> None:
        line = json.dumps({"type": type(event).__name__, **vars(event)}, separators=(",", ":"))
        with self._lock:
            if not self._file.closed:
                self._file.write(line + "\n")

    def record_anomaly(self, rule: str, description: str) -> None:
        self.record_event(Anomaly(rule, self.get_time(), description))

    def close_file(self) -> None:
        with self._lock:
            self._file.close()


def load_history(path: Path) -> History:
    history = History()
    with gzip.open(path, "rt") as file:
        for fields in map(json.loads, file):
            match fields.pop("type"):
                case "Operation":
                    history.operations.append(Operation(**fields))
                case "Fault":
                    history.faults.append(Fault(**fields))
                case "Anomaly":
                    history.anomalies.append(Anomaly(**fields))
    history.operations.sort(key=lambda operation: operation.start_time)
    return history
