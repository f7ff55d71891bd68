"""Derives the possible lock waits of a record from its requests, at the granularity of tables."""

from __future__ import annotations

from history import History, Operation
from ordering_workload import CLOSE_DELAY_SECONDS
from schema import list_restructurings

LOST_TRANSACTION_SECONDS = 15
"""The time for which a transaction may keep its locks after a lost connection or 40003."""
REPLY_DELAY_SECONDS = 1
"""The maximum time from the abort of a deadlock victim until its client has recorded the error."""
LOCKING_KEYWORDS = ("UPDATE ", "DELETE ", "VACUUM FULL ")
ROW_CHANGE_TABLES = ("lists", "moving", "register", "materialized", "refill", "expiring")


def list_written_tables(operation: Operation) -> list[str]:
    """Returns the tables in which operation can wait for a lock or restart after a conflict, named as in its collections or registers."""
    request = operation.request
    match operation.kind:
        case "append" | "assign":
            table = request.get("collections", request.get("registers"))[0].split("/")[0]
            return [] if table in ("stream", "batches") else [table]
        case "restructure":
            suffix = request["form"].split("_")[-1]
            names = {
                "registers": "register",
                "claims": "claim",
                "lists": "lists",
                "moving": "moving",
                "stream": "stream",
            }
            return [names.get(suffix, "loads")]
        case "ordered_change" | "ordered_write":
            return [request["schema"]]
        case "removal" | "extension":
            return ["expiring"]
        case "lock":
            return list(request["tables"])
    return []


def find_wait_edge(operation: Operation) -> tuple[str, str] | None:
    """Returns the table in which operation can hold a lock, and the table in which it can wait meanwhile.

    Returns None for an operation with at most one lock request, such as an INSERT into a table with a primary key.
    """
    tables = list_written_tables(operation)
    if operation.kind == "lock":
        can_hold_and_wait = len(operation.statement_times) > 1
    elif operation.kind == "restructure":
        sql = " ".join(list_restructurings(0)[operation.request["form"]])
        can_hold_and_wait = any(keyword in sql for keyword in LOCKING_KEYWORDS)
    else:
        can_hold_and_wait = any(table in ROW_CHANGE_TABLES or table.startswith(("bulk_", "large_")) for table in tables)
    return (tables[0], tables[-1]) if can_hold_and_wait else None


def get_release_time(operation: Operation) -> float:
    if operation.outcome != "unknown":
        return operation.end_time
    return operation.end_time + (CLOSE_DELAY_SECONDS if operation.sql_state == "timeout" else LOST_TRANSACTION_SECONDS)


def list_concurrent_operations(history: History, operation: Operation, start_time: float) -> list[Operation]:
    """Returns the other operations that can hold a lock between start_time and the end of operation."""
    return [
        other
        for other in history.operations
        if other is not operation and other.start_time < operation.end_time and get_release_time(other) > start_time
    ]


def has_concurrent_writer(history: History, operation: Operation) -> bool:
    tables = set(list_written_tables(operation))
    return any(
        tables.intersection(list_written_tables(other))
        for other in list_concurrent_operations(history, operation, operation.start_time)
    )


def has_wait_cycle(history: History, victim: Operation) -> bool:
    """Whether the transactions that were open when victim failed can form a cycle of waits through it."""
    victim_edge = find_wait_edge(victim)
    if victim_edge is None or (victim.kind == "lock" and len(victim.statement_times) != 2):
        return False
    start_time = max(victim.start_time, victim.end_time - REPLY_DELAY_SECONDS)
    edges = {edge for edge in map(find_wait_edge, list_concurrent_operations(history, victim, start_time)) if edge}
    held_table, awaited_table = victim_edge
    reachable_tables: set[str] = set()
    for _ in edges:
        reachable_tables |= {awaited for held, awaited in edges if held == awaited_table or held in reachable_tables}
    return held_table in reachable_tables
