"""Checks a record. Usage: python rules.py HISTORY. Exits with status 1 after a violation."""

from __future__ import annotations

import bisect
import math
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path

from bulk_workload import EXPECTED_FINGERPRINT
from cluster import DEFAULT_GRACE_PERIOD_SECONDS
from expiry_workload import check_expiry
from history import Fault, History, Operation, load_history
from large_workload import compute_groups
from locks import has_concurrent_writer, has_wait_cycle
from reads import UNKNOWN_VERSION
from schema import DEFINITION_REGISTERS, KEYS_PER_WINDOW, LIST_ROW_COUNT, UPSERT_WRITER_COUNT

Violation = tuple[str, str]
FAULT_MARGIN_SECONDS = 8
MAX_STATEMENT_SECONDS = 15
BULK_EXECUTION_SECONDS = 30
READ_KINDS = ("read", "temporary_read", "order_read", "expiry_read")
OUTAGE_STATES = {None, "57P03", "40003", "08006", "57P01"}
DISK_STATES = {"58030", "XX001"}
FREEZING_FAULT_PATTERN = re.compile("pause|power_loss|removal|witnesses|fork|client_cut|save_disks")
"""Matches the kinds of fault in which a worker stops answering its own clients without closing their connections."""


@dataclass
class Write:
    """All attempts to append one element."""

    collections: list[str]
    start_time: float
    acknowledged_time: float = math.inf
    is_possible: bool = False
    attempts: list[Operation] = field(default_factory=list)


def describe_operation(operation: Operation) -> str:
    return (
        f"{operation.kind} on {operation.worker_name} from {operation.start_time:.2f} to {operation.end_time:.2f} s,"
        f" {operation.outcome} {operation.sql_state}, {str(operation.request)[:230]}"
    )


def collect_writes(history: History) -> dict[int, Write]:
    writes: dict[int, Write] = {}
    for operation in (operation for operation in history.operations if operation.kind == "append"):
        write = writes.setdefault(
            operation.request["element"], Write(operation.request["collections"], operation.start_time)
        )
        write.attempts.append(operation)
        write.is_possible |= operation.outcome != "failed"
        if operation.outcome == "ok":
            write.acknowledged_time = min(write.acknowledged_time, operation.end_time)
    return writes


def list_reads(history: History) -> list[Operation]:
    return [operation for operation in history.operations if operation.kind == "read" and operation.outcome == "ok"]


def check_collections(history: History) -> Iterator[Violation]:
    writes = collect_writes(history)
    elements_by_collection = defaultdict(list)
    for element, write in writes.items():
        for name in write.collections:
            elements_by_collection[name].append(element)
    observations = defaultdict(list)
    for read in list_reads(history):
        collections = {name: set(elements) for name, elements in read.reply["collections"].items()}
        for name, elements in read.reply["collections"].items():
            if read.reply["version"] != UNKNOWN_VERSION:
                observations[name].append((read.reply["version"], read.start_time, elements, read))
            if len(elements) != len(collections[name]):
                yield (
                    "G10.duplicate",
                    f"{name} has {[e for e, count in Counter(elements).items() if count > 1]}: {describe_operation(read)}",
                )
            if name.startswith("claim") and len(elements) > 1:
                yield "K2.duplicate_key", f"{name} has {elements}: {describe_operation(read)}"
            for element in elements:
                source = writes.get(element)
                if source is None or name not in source.collections or source.start_time > read.end_time:
                    yield "P1.unknown_element", f"{name} has {element}: {describe_operation(read)}"
                elif not source.is_possible:
                    yield (
                        "G10.failed_write_visible",
                        describe_operation(source.attempts[-1]) + f" {source.attempts[-1].error_message}",
                    )
                elif any(element not in collections.get(other, (element,)) for other in source.collections):
                    yield "P1.partial_transaction", f"element {element}: {describe_operation(read)}"
            if "as_of" not in read.request:
                for element in elements_by_collection[name]:
                    if writes[element].acknowledged_time < read.start_time and element not in collections[name]:
                        yield (
                            "P2.missing_write",
                            f"{describe_operation(writes[element].attempts[-1])} is missing in {describe_operation(read)}",
                        )
    for name, entries in observations.items():
        entries.sort(key=lambda entry: entry[:2])
        is_ordered = name.startswith(("lists", "moving", "large"))
        for (version, _, elements, _), (later_version, _, later_elements, read) in pairwise(entries):
            is_contained = (
                later_elements[: len(elements)] == elements if is_ordered else set(elements) <= set(later_elements)
            )
            if not is_contained or (version == later_version and len(elements) != len(later_elements)):
                yield "P1.versions_disagree", f"{name} at versions {version} and {later_version}: {describe_operation(read)}"
        if is_ordered:
            latest_start_time = 0.0
            for element in (element for element in entries[-1][2] if element in writes):
                if writes[element].acknowledged_time < latest_start_time:
                    yield "P2.write_order", f"{name}: element {element} follows a write that began after its acknowledgement"
                latest_start_time = max(latest_start_time, writes[element].start_time)
    for write in writes.values():
        for attempt in write.attempts:
            if attempt.reply.get("row_count") != attempt.reply.get("expected_row_count"):
                yield "T11.row_count", f"{attempt.reply}: {describe_operation(attempt)}"


def check_late_commits(history: History) -> Iterator[Violation]:
    """After 40003, a write must not appear once a later write has been acknowledged."""
    acknowledged = [
        operation
        for operation in history.operations
        if operation.kind in ("append", "assign") and operation.outcome == "ok"
    ]
    reads = [read for read in list_reads(history) if "as_of" not in read.request]
    for element, write in collect_writes(history).items():
        if write.acknowledged_time < math.inf or [attempt.sql_state for attempt in write.attempts] != ["40003"]:
            continue
        decision_time = min(
            (o.end_time for o in acknowledged if o.start_time > write.attempts[0].end_time), default=math.inf
        )
        name = write.collections[0]
        outcomes = {
            element in read.reply["collections"][name]
            for read in reads
            if read.start_time > decision_time and name in read.reply["collections"]
        }
        if len(outcomes) > 1:
            yield "G10.late_commit", describe_operation(write.attempts[0])


def check_registers(history: History) -> Iterator[Violation]:
    assignments: dict[str, dict[int, Operation]] = defaultdict(dict)
    for operation in (operation for operation in history.operations if operation.kind == "assign"):
        for name in operation.request["registers"]:
            assignments[name][operation.request["value"]] = operation
    acknowledged = {
        name: [o for o in operations.values() if o.outcome == "ok"] for name, operations in assignments.items()
    }
    observations = defaultdict(list)
    for read in list_reads(history):
        registers = read.reply["registers"]
        for name, value in registers.items():
            if read.reply["version"] != UNKNOWN_VERSION:
                observations[name].append((read.reply["version"], read.start_time, value, read))
            write = assignments[name].get(value)
            if value and (write is None or write.start_time > read.end_time):
                yield "P1.unknown_value", f"{name} = {value}: {describe_operation(read)}"
            elif write and write.outcome == "failed":
                yield "G10.failed_write_visible", describe_operation(write) + f" {write.error_message}"
            elif write and any(registers.get(other) != value for other in write.request["registers"]):
                yield "P1.partial_transaction", f"{name} = {value}: {describe_operation(read)}"
            index = bisect.bisect(acknowledged.get(name, []), read.start_time, key=lambda operation: operation.end_time)
            if index and "as_of" not in read.request and acknowledged[name][index - 1].request["value"] > value:
                yield (
                    "P2.stale_register",
                    (
                        f"{name} = {value} from {write and describe_operation(write)} after"
                        f" {describe_operation(acknowledged[name][index - 1])}, in {describe_operation(read)}"
                    ),
                )
    for name, entries in observations.items():
        entries.sort(key=lambda entry: entry[:2])
        for (version, _, value, _), (later_version, _, later_value, read) in pairwise(entries):
            if later_value < value or (version == later_version and value != later_value):
                yield (
                    "P1.versions_disagree",
                    f"{name} = {value} at {version}, {later_value} at {later_version}: {describe_operation(read)}",
                )


def check_totals(history: History) -> Iterator[Violation]:
    writes = collect_writes(history).values()
    for read in list_reads(history):
        subject = read.request["subject"]
        key_count = KEYS_PER_WINDOW * len(read.request["windows"])
        expected_count = {
            "lists": key_count,
            "moving": key_count,
            "registers": 2 * UPSERT_WRITER_COUNT,
            "definitions": len(DEFINITION_REGISTERS),
        }
        if read.reply["row_count"] != expected_count.get(subject, read.reply["row_count"]):
            yield "P1.row_count", f"{read.reply['row_count']} rows: {describe_operation(read)}"
        for table, (row_count, key_sum, element_count) in read.reply["totals"].items():
            table_writes = [write for write in writes if write.collections[0].startswith(table)]
            time = read.request.get("original_start_time", read.start_time)
            minimum = sum(len(write.collections) for write in table_writes if write.acknowledged_time < time)
            maximum = sum(
                len(write.collections)
                for write in table_writes
                if write.is_possible and write.start_time < read.end_time
            )
            if (row_count, key_sum) != (
                LIST_ROW_COUNT,
                LIST_ROW_COUNT * (LIST_ROW_COUNT - 1) // 2,
            ) or not minimum <= element_count <= maximum:
                yield (
                    "R1.totals",
                    f"{table} has {row_count}, {key_sum}, {element_count}, not {minimum} to {maximum}: {describe_operation(read)}",
                )
    producer_writes = {
        element: write.attempts[0].request
        for element, write in collect_writes(history).items()
        if "producer" in write.attempts[0].request
    }
    requests_by_collection = defaultdict(list)
    for request in producer_writes.values():
        requests_by_collection[request["collections"][0]].append(request)
    for read in (read for read in list_reads(history) if read.reply["producers"]):
        for name, elements in read.reply["collections"].items():
            present = set(elements)
            for request in requests_by_collection[name]:
                if (request["element"] in present) != (
                    request["sequence"] <= read.reply["producers"][request["producer"]]
                ):
                    yield "K13.sequence", f"{request} against {read.reply['producers']}: {describe_operation(read)}"


def check_sessions(history: History) -> Iterator[Violation]:
    versions: dict[int, int] = {}
    for read in (read for read in list_reads(history) if "as_of" not in read.request):
        if read.reply["version"] < versions.get(read.session_id, 0):
            yield "P3.version_decreased", f"{versions[read.session_id]} to {read.reply['version']}: {describe_operation(read)}"
        versions[read.session_id] = read.reply["version"]
    for operation in history.operations:
        if (
            operation.kind == "temporary_read"
            and operation.outcome == "ok"
            and operation.reply["sum"] != operation.request["expected_sum"]
        ):
            yield "T22.temporary_rows", f"{operation.reply}: {describe_operation(operation)}"
        if (
            operation.sql_state == "72000"
            and operation.end_time - operation.request.get("original_start_time", operation.start_time)
            < operation.request.get("grace_period_seconds", DEFAULT_GRACE_PERIOD_SECONDS) - 2
        ):
            yield "T20.expired_early", f"{operation.error_message}: {describe_operation(operation)}"


def check_fingerprints(history: History) -> Iterator[Violation]:
    for read in list_reads(history):
        for name, fingerprint in read.reply.get("fingerprints", {}).items():
            if fingerprint != EXPECTED_FINGERPRINT:
                yield "P1.bulk_content", f"{name} has {fingerprint}, expected {EXPECTED_FINGERPRINT}: {describe_operation(read)}"
        if "groups" in read.reply:
            table = read.request["subject"]
            if read.reply["groups"] != (expected := compute_groups(table, read.reply["collections"][table])):
                yield "P1.large_content", f"{read.reply['groups']}, expected {expected}: {describe_operation(read)}"
    for operation in (operation for operation in history.operations if operation.kind == "assign"):
        if operation.reply.get("row_count") != operation.reply.get("expected_row_count"):
            yield "T11.row_count", f"{operation.reply}: {describe_operation(operation)}"


def check_write_order(history: History) -> Iterator[Violation]:
    """A change must not take effect after an acknowledged write that began after the change had returned."""
    changes = {o.request["schema"]: o for o in history.operations if o.kind == "ordered_change"}
    writes = {o.request["schema"]: o for o in history.operations if o.kind == "ordered_write" and o.outcome == "ok"}
    for observation in (o for o in history.operations if o.kind == "order_read" and o.reply.get("is_misordered")):
        change, write = changes[observation.request["schema"]], writes[observation.request["schema"]]
        context = f"{describe_operation(change)} follows {describe_operation(write)}"
        if change.outcome == "ok":
            yield "P2.change_missed", context
        elif change.outcome == "failed":
            yield "G10.failed_write_visible", context
        elif change.sql_state == "40003":
            yield "G10.change_missed", context
        elif change.request["conflicts_with_append"]:
            yield "P2.abandoned_change", context


def is_expected_conflict(operation: Operation) -> bool:
    """Whether the workload itself explains the error of operation."""
    collection_name: str = operation.request.get("collections", [""])[0]
    if operation.sql_state in operation.request.get("expected_states", []):
        return True
    match operation.sql_state:
        case "timeout":
            return operation.kind not in (*READ_KINDS, "restructure", "temporary_write", "ordered_write")
        case "23505":
            return collection_name.startswith("claim/")
        case "57014":
            return operation.request.get("mode") == "cancel"
        case "42P01":
            return collection_name.startswith("loads/")
        case "40P01":
            return True  # check_deadlocks verifies it.
        case "40001":
            return operation.kind not in READ_KINDS
        case "72000":
            return "as_of" in operation.request
    return False


def check_availability(history: History) -> Iterator[Violation]:
    for operation in history.operations:
        faults = [
            f
            for f in history.faults
            if f.start_time < operation.end_time and operation.start_time < f.end_time + FAULT_MARGIN_SECONDS
        ]
        faulty_workers = {name for fault in faults for name in fault.node_names if name.startswith("worker")}
        context = f"{describe_operation(operation)} {operation.error_message} during {[(f.kind, f.node_names) for f in faults]}"
        is_read = operation.kind in READ_KINDS
        if operation.outcome != "ok" and not is_expected_conflict(operation):
            has_disk_errors = any(fault.kind.startswith("disk_errors") for fault in faults)
            if operation.sql_state not in OUTAGE_STATES | (DISK_STATES if has_disk_errors else set()):
                yield f"P6.error_{operation.sql_state}", context
            elif not faults:
                yield "P6.error_without_fault", context
            elif is_read and not faulty_workers:
                yield "P5.read_failed", context
            elif is_read and len(faulty_workers) == 1 and operation.worker_name not in faulty_workers:
                yield "P6.read_failed", context
        seconds = max((seconds for _, seconds in operation.statement_times), default=0)
        is_coordinator_frozen = any(
            operation.worker_name in fault.node_names and FREEZING_FAULT_PATTERN.search(fault.kind) for fault in faults
        )
        if not is_coordinator_frozen and exceeds_statement_limit(history, operation, seconds):
            yield "P4.duration" if faulty_workers else "G11.duration", f"{seconds} s: {context}"
        if not is_coordinator_frozen and (delay := measure_error_delay(operation, faults)) > MAX_STATEMENT_SECONDS:
            yield "P4.late_error", f"{delay:.2f} s after the fault: {context}"


def measure_error_delay(operation: Operation, faults: list[Fault]) -> float:
    """Returns the seconds until the error of an outage from the last of faults, or from the failed statement's start if later."""
    if not faults or not operation.statement_times or operation.outcome == "ok":
        return 0
    if operation.sql_state not in OUTAGE_STATES:
        return 0
    return min(operation.statement_times[-1][1], operation.end_time - max(fault.start_time for fault in faults))


def exceeds_statement_limit(history: History, operation: Operation, seconds: float) -> bool:
    """No fault extends the limit. It begins anew once if another transaction can have caused a lock wait or a restart."""
    excess_seconds = seconds - MAX_STATEMENT_SECONDS - BULK_EXECUTION_SECONDS * ("shape" in operation.request)
    return excess_seconds > MAX_STATEMENT_SECONDS or (
        excess_seconds > 0 and not has_concurrent_writer(history, operation)
    )


def check_deadlocks(history: History) -> Iterator[Violation]:
    for operation in history.operations:
        if operation.sql_state == "40P01" and not has_wait_cycle(history, operation):
            yield "T12.false_deadlock", describe_operation(operation)


def find_violations(history: History) -> list[Violation]:
    checks = (
        check_collections,
        check_late_commits,
        check_registers,
        check_totals,
        check_sessions,
        check_fingerprints,
        check_expiry,
        check_write_order,
        check_availability,
        check_deadlocks,
    )
    return [violation for check in checks for violation in check(history)] + [
        (a.rule, f"{a.time:.1f} s: {a.description}") for a in history.anomalies
    ]


def report_history(path: Path) -> int:
    history = load_history(path)
    violations = find_violations(history)
    print(sorted(Counter((o.kind, o.outcome, str(o.sql_state)) for o in history.operations).items()))
    for rule, count in Counter(rule for rule, _ in violations).items():
        print(f"== {rule}: {count}")
        for description in [description for other, description in violations if other == rule][:4]:
            print("  ", description[:900])
    reads = len(list_reads(history))
    acknowledged = sum(
        o.kind in ("append", "assign", "ordered_change", "ordered_write") and o.outcome == "ok"
        for o in history.operations
    )
    print(
        f"{'FAIL' if violations else 'PASS'}: {len(history.faults)} faults, {reads} reads,"
        f" {acknowledged} acknowledged writes, {len(violations)} violations"
    )
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(report_history(Path(sys.argv[1])))
