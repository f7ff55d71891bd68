"""Creates backups during the faults, restores each into a new cluster, and records its rows as reads of the original.

Such a read has the times of `backup create` and the version that it printed, so all rules for reads apply to the backup.
"""

from __future__ import annotations

import itertools
import os
import re
import shutil
import subprocess
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from bulk_workload import BULK_SUBJECTS, WINDOWS_PER_READ, read_bulk_subject
from client import Client, StatementError
from cluster import COMMAND_TIMEOUT_SECONDS, CommandError
from history import Operation
from reads import read_subject
from schema import SUBJECTS
from session import ClientPool, Session

RESTORED_PORT_OFFSET = 100
VERSION_PATTERN = re.compile(r"of metadata version (\d+)")


def run_recorded_command(pool: ClientPool, kind: str, worker_name: str, *arguments: object) -> Operation:
    """Runs the nyala command on the machine of worker_name. A failure has no SQLSTATE, so the rules accept it during a fault."""
    operation = Operation(kind, 0, worker_name, "command", pool.recorder.get_time(), {"arguments": str(arguments)})
    try:
        if pool.cluster.admits_clients:
            operation.reply = {"output": pool.cluster.run_command(worker_name, *arguments)}
            # The result of a history that will be discarded is not checked.
            operation.outcome = "ok" if pool.cluster.admits_clients else "unknown"
    except (CommandError, subprocess.TimeoutExpired) as error:
        operation.error_message = str(error)
    operation.end_time = pool.recorder.get_time()
    pool.recorder.record_event(operation)
    return operation


class BackupWorkload(ClientPool):
    _session_ids = itertools.count(-1, -2)

    def list_loops(self) -> list[Callable[[], None]]:
        return [self._run_backups]

    def _run_backups(self) -> None:
        cluster, session = self.cluster, Session(self, False)
        while self._pause_unless_stopped(session, 3):
            name = session.random.choice(cluster.list_names("worker"))
            arguments = ["--config", cluster.directory / "run" / f"{name}.conf", cluster.directory / "backup"]
            arguments += session.random.choice([[], ["--verify"]])
            backup = run_recorded_command(self, "backup", name, "backup", "create", "--keep", 2, *arguments)
            if backup.outcome == "ok":
                self._verify_backup(backup)

    def _run_local_command(self, *arguments: object) -> None:
        command_line = [str(argument) for argument in (self.cluster.command, "cluster", *arguments)]
        subprocess.run(command_line, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS, check=True)

    def _verify_backup(self, backup: Operation) -> None:
        directory, port = self.cluster.directory / "restored", self.cluster.sql_port + RESTORED_PORT_OFFSET
        shutil.rmtree(directory, ignore_errors=True)
        try:
            self._run_local_command(
                *("start", "--dir", directory, "--restore", self.cluster.directory / "backup", "--base-port", port),
                *("--workers", 1, "--catalog-replicas", 1, "--heap", "600m", "--set", f"parent-pid={os.getpid()}"),
            )
            self._record_restored_rows(backup, directory, port)
        except subprocess.CalledProcessError as error:
            self.recorder.record_anomaly("O23.restore", f"{backup.reply}: {error.stdout} {error.stderr}")
        except StatementError as error:
            self.recorder.record_anomaly("O23.restore", f"{backup.reply}: {error}")
        finally:
            # After a failed restore, directory has no cluster, and the command fails. parent-pid ends any remaining node.
            with suppress(subprocess.CalledProcessError):
                self._run_local_command("stop", "--dir", directory)

    def _record_restored_rows(self, backup: Operation, directory: Path, port: int) -> None:
        password = (directory / "admin-password").read_text().strip()
        client = Client(f"postgresql://admin@127.0.0.1:{port}/nyala?sslmode=disable&password={password}", "restored")
        version = int(VERSION_PATTERN.findall(backup.reply["output"])[0])
        window_indexes = list(range(self._get_window_index() + 1))
        names = self.cluster.workload_names
        for subject in SUBJECTS * ("main" in names) + BULK_SUBJECTS * ("bulk" in names):
            windows = window_indexes[-WINDOWS_PER_READ:] if subject == "batches" else window_indexes
            request = {"subject": subject, "windows": windows, "source": "backup"}
            reply = (read_subject if subject in SUBJECTS else read_bulk_subject)(request, client) | {"version": version}
            self.recorder.record_event(
                replace(backup, kind="read", session_id=next(self._session_ids), request=request, reply=reply)
            )
        client.close_connection()


class DamagedBackupWorkload(BackupWorkload):
    """Plants a violation of O23.restore: truncates the largest file of each backup before its restore."""

    def _verify_backup(self, backup: Operation) -> None:
        paths = [path for path in (self.cluster.directory / "backup").rglob("*") if path.is_file()]
        largest_path = max(paths, key=lambda path: path.stat().st_size)
        os.truncate(largest_path, largest_path.stat().st_size // 2)
        super()._verify_backup(backup)
