"""A table whose partitions expire seconds after their load, and a materialized view of it. Needs a short compaction-delay.

Each element has two rows in one partition. A "removal" deletes the second, and an "extension" moves both to a partition that never expires.
"""

from __future__ import annotations

import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from functools import partial

from client import Client
from cluster import Cluster
from history import History, Operation
from session import ClientPool, Fields, Session

RETENTION_SECONDS = 3600
PARTITION_SECONDS = 3
MAX_EXPIRY_DELAY_SECONDS = 30
SOURCES = {
    "expiring": "SELECT element, count(*) FROM expiring GROUP BY 1",
    "expiring_scan": "SELECT element + 0 * copy_index, count(*) FROM expiring GROUP BY 1",
    "expiring_view": "SELECT element, row_count FROM expiring_view",
}


def execute_write(sql: str, timeout_seconds: float, client: Client) -> Fields:
    return {"changed": [int(row[0] or 0) for row in client.execute_sql(sql, timeout_seconds)[0].rows]}


def read_source(source: str, client: Client) -> Fields:
    rows = client.execute_sql(f"{SOURCES[source]} UNION ALL SELECT -1, metadata_version()")[0].rows
    counts: dict[str, int] = defaultdict(int)
    for element, count in rows:
        counts[str(element)] += int(count or 0)
    return {"version": counts.pop("-1"), "counts": counts}


class ExpiryWorkload(ClientPool):
    @staticmethod
    def list_setup_statements(cluster: Cluster) -> list[str]:
        return [
            "CREATE TABLE expiring (element int, copy_index int, at timestamptz, PRIMARY KEY (element, copy_index, at))"
            " PARTITIONED BY (at) WITH (retention = '1 hour')",
            "CREATE ROLLUP expiring_counts AS SELECT element, count(*) FROM expiring GROUP BY 1",
            "CREATE MATERIALIZED VIEW expiring_view PARTITIONED BY (slice) AS"
            f" SELECT *, element % 4 AS slice FROM ({SOURCES['expiring']}) q (element, row_count)",
        ]

    def list_loops(self) -> list[Callable[[], None]]:
        return [self._run_writer] * 3 + [self._run_refresher, self._run_reader] * 2

    def _run_writer(self) -> None:
        session, loads = Session(self, False), deque[Fields]()
        while self._pause_unless_stopped(session, 0.3):
            if len(loads) > 5 and session.random.random() < 0.3:
                changed_loads = [loads.popleft() for _ in range(session.random.randint(1, 4))]
                kind, template = session.random.choice(
                    [("removal", "DELETE FROM expiring WHERE element IN ({}) AND copy_index = 1")] * 3
                    + [("extension", "UPDATE expiring SET at = '2100-01-01' WHERE element IN ({})")]
                )
                request: Fields = {"elements": [load["element"] for load in changed_loads]}
                sql = template.format(", ".join(map(str, request["elements"]))) + " RETURNING element"
            else:
                unix_time = int(time.time() + session.random.uniform(-1, 25)) // PARTITION_SECONDS * PARTITION_SECONDS
                kind, element = "expiring_load", next(self._elements)
                request = {"element": element, "expiry_time": unix_time - self.recorder.start_unix_time}
                at = f"to_timestamp({unix_time - RETENTION_SECONDS})"
                sql = f"INSERT INTO expiring VALUES ({element}, 0, {at}), ({element}, 1, {at})"
            operation = session.run_operation(kind, request, partial(execute_write, sql, session.choose_timeout()))
            if kind == "expiring_load" and operation and operation.outcome == "ok":
                loads.append(request)

    def _run_refresher(self) -> None:
        session = Session(self, False)
        while self._pause_unless_stopped(session, 1.5):
            sql = "REFRESH MATERIALIZED VIEW expiring_view"
            session.run_operation("refresh", {}, partial(execute_write, sql, session.choose_timeout()))

    def _run_reader(self) -> None:
        session = Session(self, False)
        while self._pause_unless_stopped(session, 0.4):
            source = session.random.choice(list(SOURCES))
            session.run_operation("expiry_read", {"source": source}, partial(read_source, source), 0.2)


def list_allowed_counts(load: Operation, change: Operation | None, start_time: float, end_time: float) -> set[int]:
    """Returns the row counts that an element can have had between start_time and end_time."""
    is_changed = change is not None and load.request["element"] in change.reply.get("changed", [])

    def list_effects(write: Operation | None) -> set[bool]:
        if write is None or write.outcome == "failed" or write.start_time > end_time:
            return {False}
        elif write is change and write.outcome == "ok" and not is_changed:
            return {False}
        return {True} if write.outcome == "ok" and write.end_time < start_time else {False, True}

    counts = {2 * is_loaded for is_loaded in list_effects(load)}
    if change and change.kind == "removal":
        counts = {max(0, count - is_removed) for count in counts for is_removed in list_effects(change)}
    is_extended = change and change.kind == "extension" and is_changed
    return counts | ({0} if load.request["expiry_time"] < end_time and not is_extended else set())


def check_expiry(history: History) -> Iterator[tuple[str, str]]:
    loads = {str(o.request["element"]): o for o in history.operations if o.kind == "expiring_load"}
    changes = {
        str(e): o for o in history.operations if o.kind in ("removal", "extension") for e in o.request["elements"]
    }
    refreshes = [o for o in history.operations if o.kind == "refresh" and o.outcome != "failed"]
    reads = [o for o in history.operations if o.kind == "expiry_read" and o.outcome == "ok"]
    for element, change in changes.items():
        is_missed = change.outcome == "ok" and int(element) not in change.reply["changed"]
        if is_missed and change.end_time < loads[element].request["expiry_time"]:
            yield "K15.missing_row", f"{change.kind} of element {element} changed no row at {change.end_time:.2f} s"
    previous_reads: dict[bool, Operation] = {}
    dropped_elements: dict[bool, set[str]] = defaultdict(set)
    for read in sorted(reads, key=lambda read: read.reply["version"]):
        counts, is_view = read.reply["counts"], read.request["source"] == "expiring_view"
        context = f"{read.request['source']} at version {read.reply['version']}, {read.start_time:.2f} s"
        start_time, end_time = read.start_time, read.end_time
        if is_view:
            start_time = max(
                (o.start_time for o in refreshes if o.outcome == "ok" and o.end_time < start_time), default=0
            )
        is_calm = not any(
            f.start_time < end_time and start_time < f.end_time + MAX_EXPIRY_DELAY_SECONDS for f in history.faults
        )
        for element, load in loads.items():
            count, change = counts.get(element, 0), changes.get(element)
            if count not in list_allowed_counts(load, change, start_time, end_time):
                yield "K15.row_count", f"element {element} has {count} rows in {context}"
            elif count and element in dropped_elements[is_view]:
                yield "K15.returned_row", f"element {element} has returned in {context}"
            elif count and is_calm and not is_view and not (change and change.kind == "extension"):
                if max(load.end_time, load.request["expiry_time"]) + MAX_EXPIRY_DELAY_SECONDS < start_time:
                    yield "K15.not_expired", f"element {element} remains in {context}"
        if previous := previous_reads.get(is_view):
            dropped_elements[is_view] |= previous.reply["counts"].keys() - counts.keys()
            if previous.reply["version"] == read.reply["version"] and previous.reply["counts"] != counts:
                yield "P1.versions_disagree", context
        previous_reads[is_view] = read
