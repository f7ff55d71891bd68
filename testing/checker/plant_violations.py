"""Plants one violation at a time in a passing record, and expects its rule to report it. Usage: python plant_violations.py HISTORY [WORKLOADS]"""

from __future__ import annotations

import pickle
import random
import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from history import Fault, History, Operation, Outcome, load_history
from rules import collect_writes, find_violations, list_reads
from schema import DISCARDED_ELEMENT
from session import Fields

generator = random.Random(1)


def choose_read(history: History, subject: str, min_element_count: int = 0) -> tuple[Operation, list[int]]:
    """Returns a final read, which follows all writes, and one of its collections."""
    read = next(
        read for read in list_reads(history) if read.request["subject"] == subject and read.request.get("is_final")
    )
    return read, generator.choice(
        [e for e in read.reply["collections"].values() if len(e) >= min_element_count] or [[]]
    )


def remove_acknowledged_element(history: History, subject: str) -> None:
    """Removes it from every read, so that only the acknowledgement shows the loss."""
    element = generator.choice(
        [
            element
            for element, write in collect_writes(history).items()
            if write.acknowledged_time < 1e9 and write.collections[0].startswith(subject)
        ]
    )
    for read in list_reads(history):
        for elements in read.reply["collections"].values():
            elements[:] = [other for other in elements if other != element]


def repeat_element(history: History) -> None:
    _, elements = choose_read(history, "stream", 1)
    elements.append(elements[0])


def add_second_claim(history: History) -> None:
    _, elements = choose_read(history, "claims", 1)
    elements.append(elements[0] + 1)


def mark_visible_write_failed(history: History) -> None:
    for attempt in collect_writes(history)[choose_read(history, "lists", 1)[1][0]].attempts:
        attempt.outcome, attempt.sql_state = "failed", "40001"


def remove_half_transaction(history: History) -> None:
    read, _ = choose_read(history, "stream")
    element, write = generator.choice(
        [
            (element, write)
            for element, write in collect_writes(history).items()
            if write.acknowledged_time < 1e9
            and len(write.collections) == 2
            and write.collections[0].startswith("stream")
        ]
    )
    read.reply["collections"][write.collections[0]].remove(element)


def reverse_list(history: History) -> None:
    choose_read(history, "lists", 2)[1].reverse()


def lower_register(history: History, subject: str) -> None:
    registers = choose_read(history, subject)[0].reply["registers"]
    registers[generator.choice(sorted(registers))] //= 2


def lower_version(history: History) -> None:
    reads = [read for read in list_reads(history) if "as_of" not in read.request]
    session_id = Counter(read.session_id for read in reads).most_common(1)[0][0]
    [read for read in reads if read.session_id == session_id][-1].reply["version"] = 1


def change_earlier_version(history: History) -> None:
    reads = [
        read for read in list_reads(history) if "as_of" in read.request and any(read.reply["collections"].values())
    ]
    next(elements for elements in generator.choice(reads).reply["collections"].values() if elements).pop()


def change_total(history: History) -> None:
    choose_read(history, "totals")[0].reply["totals"]["lists"][0] += 1


def lower_producer_sequence(history: History) -> None:
    choose_read(history, "stream")[0].reply["producers"]["stream-3"] -= 1


def change_temporary_sum(history: History) -> None:
    generator.choice([o for o in history.operations if o.kind == "temporary_read" and o.outcome == "ok"]).reply[
        "sum"
    ] -= 1


def add_slow_statement(history: History, kind: str, request: Fields, faulty_names: list[str]) -> None:
    """Adds a failed statement of 15.5 s on worker-1, without a concurrent operation, during a kill of faulty_names."""
    operation = Operation(kind, 0, "worker-1", "simple", 1e6, request, 1e6 + 15.5, "failed", "57P03")
    operation.statement_times.append(("planted", 15.5))
    history.operations.append(operation)
    history.faults.append(Fault("mixed_kill", faulty_names, 1e6, 1e6 + 1))


def add_late_error_of_concurrent_writers(history: History) -> None:
    """Each could have waited for the other's lock, so neither exceeds the limit of its duration."""
    for _ in range(2):
        add_slow_statement(history, "lock", {"tables": ["lock_a"]}, ["worker-2"])


def add_deadlock_victim(history: History, other_tables: list[str], other_end_time: float) -> None:
    """Adds a transaction that holds lock_a and fails with 40P01 on lock_b at 1e6 + 5 s, and one that locks other_tables."""
    victim = Operation(
        "lock", 0, "worker-1", "simple", 1e6, {"tables": ["lock_a", "lock_b"]}, 1e6 + 5, "failed", "40P01"
    )
    victim.statement_times = [("BEGIN", 0.1), ("UPDATE", 4.8)]
    other = replace(victim, request={"tables": other_tables}, end_time=other_end_time, outcome="ok", sql_state=None)
    history.operations += [victim, other]


def change_error_to_deadlock(history: History) -> None:
    """An insert into claims makes one lock request, so it is in no cycle."""
    generator.choice(
        [o for o in history.operations if o.kind == "append" and o.sql_state == "23505"]
    ).sql_state = "40P01"


def plant_late_commit(history: History) -> None:
    """Moves a visible write to the start of the record, with 40003. Reads after later writes then disagree about it."""
    element, write = generator.choice(
        [
            (element, write)
            for element, write in collect_writes(history).items()
            if len(write.attempts) == 1
            and write.acknowledged_time < 1e9
            and write.collections[0].startswith("stream")
            and any(
                read.end_time < write.start_time
                and read.start_time > 5
                and write.collections[0] in read.reply["collections"]
                for read in list_reads(history)[:600]
            )
        ]
    )
    attempt = write.attempts[0]
    attempt.outcome, attempt.sql_state, attempt.start_time, attempt.end_time = "unknown", "40003", 0.0, 0.1


def add_discarded_element(history: History, subject: str) -> None:
    choose_read(history, subject, 1)[1].append(DISCARDED_ELEMENT)


def move_write_earlier(history: History) -> None:
    """Makes the last element of a list precede the first in real time."""
    write = collect_writes(history)[choose_read(history, "lists", 2)[1][-1]]
    for attempt in write.attempts:
        attempt.outcome, attempt.start_time, attempt.end_time = "ok", -2.0, -1.0


def raise_register(history: History) -> None:
    choose_read(history, "definitions")[0].reply["registers"]["refill"] += 1_000_000


def add_register_row(history: History) -> None:
    choose_read(history, "definitions")[0].reply["row_count"] += 1


def change_row_count(history: History) -> None:
    generator.choice([o for o in history.operations if "expected_row_count" in o.reply]).reply["row_count"] += 1


def fail_read(history: History, sql_state: str, faulty_names: list[str]) -> None:
    """Fails a read at a time at which only faulty_names have a fault."""
    read, _ = choose_read(history, "registers")
    read.outcome, read.sql_state, read.start_time, read.end_time = "failed", sql_state, 1e6, 1e6 + 1
    if faulty_names:
        history.faults.append(Fault("planted", faulty_names, 1e6, 1e6 + 1))


def choose_operation(history: History, condition: Callable[[Operation], object]) -> Operation:
    return generator.choice([o for o in history.operations if o.outcome == "ok" and condition(o)])


def change_fingerprint(history: History, source: str | None) -> None:
    read = choose_operation(history, lambda o: o.reply.get("fingerprints") and o.request.get("source") == source)
    generator.choice(list(read.reply["fingerprints"].values()))[0] -= 1


def change_bulk_row_count(history: History) -> None:
    choose_operation(history, lambda o: o.kind == "assign" and "shape" in o.request).reply["row_count"] -= 1


def misorder_change(history: History, outcome: Outcome, sql_state: str | None) -> None:
    observation = choose_operation(history, lambda o: o.kind == "order_read" and not o.reply["is_misordered"])
    observation.reply["is_misordered"] = True
    for change in history.operations:
        if change.kind == "ordered_change" and change.request["schema"] == observation.request["schema"]:
            change.outcome, change.sql_state, change.request["conflicts_with_append"] = outcome, sql_state, True


def clear_copied_collections(history: History, source: str) -> None:
    """Empties the last read of source that has elements, as if the backup or export had omitted files."""
    reads = [
        r for r in list_reads(history) if r.request.get("source") == source and any(r.reply["collections"].values())
    ]
    for elements in reads[-1].reply["collections"].values():
        elements.clear()


Plant = tuple[str, Callable[[History], None]]


def change_large_total(history: History) -> None:
    choose_read(history, "large_plain")[0].reply["groups"]["1"][2] += 1


def drop_unexpired_row(history: History, source: str) -> None:
    """Removes one of the two rows of an element that no client has changed."""
    changed_elements = {str(element) for o in history.operations for element in o.request.get("elements", [])}
    reads = [o.reply["counts"] for o in history.operations if o.request.get("source") == source and o.outcome == "ok"]
    counts, element = generator.choice([(counts, e) for counts in reads for e in counts if e not in changed_elements])
    counts[element] = 1


MAIN_PLANTS: list[Plant] = [
    ("P2.missing_write", lambda history: remove_acknowledged_element(history, "stream")),
    ("P2.missing_write", lambda history: remove_acknowledged_element(history, "lists")),
    ("G10.duplicate", repeat_element),
    ("K2.duplicate_key", add_second_claim),
    ("G10.failed_write_visible", mark_visible_write_failed),
    ("G10.late_commit", plant_late_commit),
    ("P1.partial_transaction", remove_half_transaction),
    ("P1.versions_disagree", reverse_list),
    ("P1.versions_disagree", change_earlier_version),
    ("P2.stale_register", lambda history: lower_register(history, "registers")),
    ("P2.stale_register", lambda history: lower_register(history, "definitions")),
    ("P3.version_decreased", lower_version),
    ("R1.totals", change_total),
    ("K13.sequence", lower_producer_sequence),
    ("T22.temporary_rows", change_temporary_sum),
    ("P6.error_without_fault", lambda history: fail_read(history, "57P03", [])),
    ("P6.error_XX001", lambda history: fail_read(history, "XX001", ["worker-0"])),
    ("P5.read_failed", lambda history: fail_read(history, "57P03", ["catalog-1"])),
    ("P6.read_failed", lambda history: fail_read(history, "08006", ["worker-0"])),
    ("T20.expired_early", lambda history: fail_read(history, "72000", [])),
    ("P2.missing_write", lambda history: remove_acknowledged_element(history, "loads")),
    ("P1.unknown_element", lambda history: add_discarded_element(history, "stream")),
    ("P1.unknown_element", lambda history: add_discarded_element(history, "loads")),
    ("P2.write_order", move_write_earlier),
    ("P1.unknown_value", raise_register),
    ("P1.row_count", add_register_row),
    ("T11.row_count", change_row_count),
    ("G11.duration", lambda history: add_slow_statement(history, "read", {}, ["catalog-1"])),
    ("G11.duration", lambda history: add_slow_statement(history, "lock", {"tables": ["lock_a"]}, ["catalog-1"])),
    ("P4.duration", lambda history: add_slow_statement(history, "read", {}, ["worker-2"])),
    ("P4.duration", lambda history: add_slow_statement(history, "read", {}, ["worker-1"])),
    ("P4.late_error", add_late_error_of_concurrent_writers),
    ("T12.false_deadlock", change_error_to_deadlock),
    ("T12.false_deadlock", lambda history: add_deadlock_victim(history, ["lock_a", "lock_b"], 1e6 + 6)),
    ("T12.false_deadlock", lambda history: add_deadlock_victim(history, ["lock_b", "lock_c"], 1e6 + 6)),
    ("T12.false_deadlock", lambda history: add_deadlock_victim(history, ["lock_b", "lock_a"], 1e6 + 3)),
]
PLANTS_BY_WORKLOAD: dict[str, list[Plant]] = {
    "main": MAIN_PLANTS,
    "bulk": [
        ("P1.bulk_content", lambda history: change_fingerprint(history, None)),
        ("P2.missing_write", lambda history: remove_acknowledged_element(history, "batches")),
        ("P2.stale_register", lambda history: lower_register(history, "bulk_registers")),
        ("T11.row_count", change_bulk_row_count),
    ],
    "ordering": [
        ("P2.change_missed", lambda history: misorder_change(history, "ok", None)),
        ("G10.failed_write_visible", lambda history: misorder_change(history, "failed", "40001")),
        ("G10.change_missed", lambda history: misorder_change(history, "unknown", "40003")),
        ("P2.abandoned_change", lambda history: misorder_change(history, "unknown", "timeout")),
    ],
    "large": [
        ("P1.large_content", change_large_total),
        ("P2.missing_write", lambda history: remove_acknowledged_element(history, "large")),
    ],
    "expiry": [
        ("K15.row_count", lambda history: drop_unexpired_row(history, "expiring")),
        ("K15.row_count", lambda history: drop_unexpired_row(history, "expiring_view")),
    ],
    "long": [("P2.missing_write", lambda history: remove_acknowledged_element(history, "long"))],
    "locking": [],
    "backup": [("P2.missing_write", lambda history: clear_copied_collections(history, "backup"))],
    "export": [("P2.missing_write", lambda history: clear_copied_collections(history, "export"))],
}


def check_plants(history_path: Path, workload_names: list[str]) -> int:
    plants = [plant for name in workload_names for plant in PLANTS_BY_WORKLOAD[name]]
    encoded_history = pickle.dumps(load_history(history_path))
    base_counts = Counter(rule for rule, _ in find_violations(pickle.loads(encoded_history)))
    detected_count = 0
    for rule, plant_violation in plants * 2:
        changed_history = pickle.loads(encoded_history)
        plant_violation(changed_history)
        is_detected = Counter(rule for rule, _ in find_violations(changed_history))[rule] > base_counts[rule]
        detected_count += is_detected
        if not is_detected:
            print(f"not detected: {rule}")
    print(f"{detected_count} of {2 * len(plants)} planted violations were detected")
    return int(detected_count < 2 * len(plants))


if __name__ == "__main__":
    sys.exit(check_plants(Path(sys.argv[1]), (sys.argv[2:] or ["main"])[0].split(",")))
