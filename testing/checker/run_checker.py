"""Starts a cluster, records a workload under faults, and checks it. Exits with status 0 only without a violation."""

from __future__ import annotations

import argparse
import shutil
import signal
import sys
from datetime import UTC, datetime
from pathlib import Path

from backup_workload import BackupWorkload, DamagedBackupWorkload
from bulk_workload import BulkWorkload
from client import open_client
from cluster import Cluster, enter_private_network, wait_until
from expiry_workload import ExpiryWorkload
from export_workload import ExportWorkload
from faults import FaultInjector
from history import Recorder
from large_workload import LargeWorkload
from locking_workload import LockingWorkload
from long_workload import LongWorkload
from ordering_workload import OrderingWorkload
from rules import report_history
from session import ClientPool
from storage_audit import find_replica_defects
from workload import Workload

POOL_TYPES: dict[str, type[ClientPool]] = {
    "main": Workload,
    "bulk": BulkWorkload,
    "large": LargeWorkload,
    "expiry": ExpiryWorkload,
    "long": LongWorkload,
    "ordering": OrderingWorkload,
    "locking": LockingWorkload,
    "backup": BackupWorkload,
    "damaged_backup": DamagedBackupWorkload,
    "export": ExportWorkload,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nyala", type=Path, required=True)
    parser.add_argument("--upgrade-from", type=Path, help="the command that nodes run until the fault upgrade_node")
    parser.add_argument("--base-port", type=int, required=True)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--duration", type=float, required=True, help="no fault starts after this many seconds")
    parser.add_argument("--output-directory", type=Path, required=True, help="must not exist")
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--catalog-replicas", type=int, default=3)
    parser.add_argument(
        "--faults", type=lambda text: text.split(","), help="fault kinds from faults.py, which may repeat"
    )
    parser.add_argument("--loop-disks", action="store_true", help="makes power losses discard unsynced writes")
    parser.add_argument("--tls", action="store_true", help="uses TLS on all ports")
    parser.add_argument(
        "--workloads", type=lambda text: text.split(","), default=["main"], help=f"any of {', '.join(POOL_TYPES)}"
    )
    parser.add_argument(
        "--long-requests", type=float, default=0.0, help="the fraction of requests with up to 1 MB of padding"
    )
    parser.add_argument("--pause-factor", type=float, default=1.0, help="multiplies the pauses of the clients")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of all nodes")
    return parser.parse_args()


def record_history(cluster: Cluster, arguments: argparse.Namespace, history_path: Path) -> None:
    pool_types = [POOL_TYPES[name] for name in arguments.workloads]
    cluster.workload_names = arguments.workloads
    client = open_client(cluster, "worker-1")
    for statement in (statement for pool_type in pool_types for statement in pool_type.list_setup_statements(cluster)):
        client.execute_sql(statement)
    client.close_connection()
    cluster.long_request_probability = arguments.long_requests
    recorder = Recorder(history_path)
    print(f"time 0 is {datetime.fromtimestamp(recorder.start_unix_time, UTC).isoformat()}", flush=True)
    try:
        pools = [pool_type(cluster, recorder, arguments.seed, arguments.pause_factor) for pool_type in pool_types]
        for pool in pools:
            pool.start_clients()
        injector = FaultInjector(cluster, recorder, arguments.seed)
        signal.signal(signal.SIGUSR1, lambda *_: injector.request_stop())
        injector.run_schedule(arguments.duration, arguments.faults or injector.list_kinds())
        for pool in pools:
            pool.request_stop()
        for pool in pools:
            pool.join_clients()
        for pool in pools:
            pool.run_final_reads()
        if not wait_until(lambda: not find_replica_defects(cluster), 60, 1):
            recorder.record_anomaly("P6.replicas", str(find_replica_defects(cluster)[:3]))
    finally:
        recorder.close_file()


def run_checker() -> int:
    arguments = parse_arguments()
    enter_private_network(arguments.loop_disks)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("FAIL: terminated"))
    arguments.output_directory.mkdir(parents=True)
    history_path = arguments.output_directory / "history.jsonl.gz"
    settings = dict(setting.split("=", 1) for setting in arguments.set)
    cluster = Cluster(
        arguments.nyala, arguments.output_directory / "cluster", arguments.base_port, settings, arguments.loop_disks
    )
    cluster.has_tls = arguments.tls
    if arguments.upgrade_from:
        names = ["health", *(f"catalog-{index + 1}" for index in range(arguments.catalog_replicas))]
        names += [f"worker-{index + 1}" for index in range(arguments.workers)]
        cluster.earlier_commands = dict.fromkeys(names, arguments.upgrade_from)
    try:
        with cluster:
            cluster.start_cluster(arguments.workers, arguments.catalog_replicas)
            record_history(cluster, arguments, history_path)
    finally:
        for name in ("data", "saved", "backup", "restored", "export"):
            shutil.rmtree(cluster.directory / name, ignore_errors=True)
    return report_history(history_path)


if __name__ == "__main__":
    sys.exit(run_checker())
