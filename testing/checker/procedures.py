"""The faults that follow a procedure of the documentation, and the choice of their nodes."""

from __future__ import annotations

import random
import shutil
import signal
import time
from pathlib import Path

from cluster import Cluster, wait_until
from history import Fault, Recorder

DEAD_METRIC = 'nyala_workers{state="dead"}'


class OperatorProcedures:
    def __init__(self, cluster: Cluster, recorder: Recorder, seed: int) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._random = random.Random(seed)
        self._fault = Fault("none", [], 0.0)
        self._replaced_commands: dict[str, Path] = {}

    def _choose_nodes(self, role: str, count: int | None = None) -> list[str]:
        """Returns count nodes, or 1 to 2. The catalog leader is first with probability at least 2/3."""
        names = self._cluster.list_names(role)
        self._random.shuffle(names)
        if role == "catalog" and self._random.random() < 2 / 3:
            leader_name = self._cluster.find_catalog_leader()
            names.sort(key=lambda name: name != leader_name)
        return names[: count or self._random.randint(1, 2)]

    def _choose_mixed_nodes(self) -> list[str]:
        return self._choose_nodes("worker") + self._choose_nodes("catalog")

    def _choose_half_of_workers(self) -> list[str]:
        return self._choose_nodes("worker", (len(self._cluster.list_names("worker")) + 1) // 2)

    def _choose_duration(self) -> float:
        return self._random.choice([1, 3, 6, 9, 14])

    def _kill_nodes(self, names: list[str], seconds: float, signal_number: signal.Signals = signal.SIGKILL) -> None:
        self._fault.node_names += names
        self._cluster.kill_nodes(names, signal_number)
        time.sleep(seconds)
        self._cluster.start_nodes(names)

    def _pause_nodes(self, names: list[str], seconds: float) -> None:
        self._fault.node_names += names
        self._cluster.send_signal(names, signal.SIGSTOP)
        time.sleep(seconds)
        self._cluster.send_signal(names, signal.SIGCONT)

    def _split_workers(self) -> tuple[list[str], list[str]]:
        """Returns three witnesses, and all other workers."""
        self._fault.node_names = self._cluster.list_names()
        witness_names = self._random.sample(self._cluster.list_witnesses(), 3)
        self._fault.notes.append(f"witnesses {witness_names}")
        return witness_names, [name for name in self._cluster.list_names("worker") if name not in witness_names]

    def _declare_witnesses_powered_off(self) -> None:
        """Follows "Lost witnesses" in docs/recovery.md. Needs six workers."""
        lost_names, other_names = self._split_workers()
        self._cluster.cut_power(lost_names)
        time.sleep(8)
        self._cluster.run_recovery(other_names[0], "--powered-off", ",".join(lost_names))
        time.sleep(self._choose_duration())
        self._cluster.restore_links()
        self._cluster.start_nodes(lost_names)

    def _start_without(self, absent_names: list[str]) -> None:
        """Starts all other nodes of a stopped cluster, and follows "When the cluster waits" in docs/recovery.md."""
        cluster = self._cluster
        cluster.start_nodes([name for name in cluster.list_names() if name not in absent_names], 15)
        worker_name = next(name for name in cluster.list_names("worker") if name not in absent_names)
        names = ",".join(absent_names)
        output = cluster.run_recovery(worker_name, "--without", names, "--powered-off", names)
        self._fault.notes.append(output.splitlines()[-1])
        wait_until(lambda: cluster.fetch_health(worker_name).get("status") == "serving", 60)

    def _recover_without_witnesses(self) -> None:
        """All catalog replicas keep their disks, so no commit may be lost."""
        lost_names, _ = self._split_workers()
        self._cluster.cut_power(self._cluster.list_names())
        self._cluster.restore_links()
        self._start_without(lost_names)
        time.sleep(self._choose_duration())
        self._cluster.start_nodes(lost_names)

    def _write_discarded_history(self, worker_name: str) -> None:
        with self._cluster.open_connection(worker_name) as connection:
            connection.execute("INSERT INTO stream (collection, window_index, element) VALUES ('stream/0/0', 0, 0)")
            connection.execute("TRUNCATE claims, lists")

    def _wait_until_halted(self, names: list[str]) -> None:
        self._cluster.start_nodes(names, 0)
        if not wait_until(
            lambda: all(self._cluster.fetch_health(name).get("status") == "halted" for name in names), 60
        ):
            raise TimeoutError(f"not all of the forked workers {names} have halted within 60 s")

    def _discard_fork_of_workers(self) -> None:
        """Follows "The cluster's history" under "Forks" in docs/recovery.md. The recorded clients never see the fork."""
        cluster = self._cluster
        forked_names, other_names = self._split_workers()
        cluster.admits_clients = False
        cluster.kill_nodes(cluster.list_names())
        for name in cluster.list_names("catalog") + other_names:
            cluster.save_disk(name)
        cluster.start_nodes(cluster.list_names())
        self._write_discarded_history(forked_names[0])
        time.sleep(1)
        cluster.kill_nodes(cluster.list_names())
        for name in cluster.list_names("catalog") + other_names:
            cluster.revert_disk(name)
        self._start_without(forked_names)
        cluster.admits_clients = True
        time.sleep(6)
        self._wait_until_halted(forked_names)
        cluster.kill_nodes(forked_names)
        for name in forked_names:
            shutil.rmtree(cluster.nodes[name].data_directory / "metadata")
        cluster.start_nodes(forked_names)

    def _discard_fork_of_catalog(self) -> None:
        """Follows "The worker's history" under "Forks" in docs/recovery.md. The recorded clients never see the fork."""
        cluster = self._cluster
        kept_names, other_names = self._split_workers()
        for name in cluster.list_names("catalog"):
            cluster.save_disk(name)
        cluster.kill_nodes(other_names)
        time.sleep(self._random.choice([3, 10]))
        cluster.admits_clients = False
        cluster.kill_nodes(cluster.list_names())
        for name in cluster.list_names("catalog"):
            cluster.revert_disk(name)
        self._start_without(kept_names)
        self._write_discarded_history(other_names[0])
        self._wait_until_halted(kept_names)
        time.sleep(5)
        cluster.kill_nodes(cluster.list_names())
        for name in cluster.list_names("catalog"):
            shutil.rmtree(cluster.nodes[name].data_directory / "catalog")
        for name in other_names:
            shutil.rmtree(cluster.nodes[name].data_directory / "metadata")
        for name in kept_names:
            (cluster.nodes[name].data_directory / "metadata" / "forked").unlink()
        cluster.admits_clients = True
        cluster.start_nodes(cluster.list_names())

    def _upgrade_node(self) -> None:
        """Follows docs/upgrading.md for one node of an earlier release. If none is left, restarts any node."""
        names = [name for name in self._cluster.list_names() if name in self._cluster.earlier_commands]
        name = self._random.choice(names or self._cluster.list_names())
        if name in self._cluster.earlier_commands:
            self._replaced_commands[name] = self._cluster.earlier_commands.pop(name)
        self._fault.notes.append(f"{len(self._cluster.earlier_commands)} left")
        self._kill_nodes([name], 0, signal.SIGTERM)

    def _downgrade_node(self) -> None:
        """Returns an upgraded node to its earlier release. Does nothing once the feature level may have risen."""
        cluster = self._cluster
        names = [
            name for name in cluster.list_names() if name in self._replaced_commands.keys() - cluster.earlier_commands
        ]
        if names and set(cluster.list_names("worker")) & (cluster.earlier_commands.keys() - self._replaced_commands):
            name = self._random.choice(names)
            cluster.earlier_commands[name] = self._replaced_commands[name]
            self._kill_nodes([name], 0, signal.SIGTERM)

    def _restart_nodes_in_sequence(self) -> None:
        """Follows docs/operations.md, and records each restart as a fault of its own."""
        cluster = self._cluster
        for name in self._random.sample(cluster.list_names(), len(cluster.list_names())):
            fault = Fault(f"{cluster.nodes[name].role}_terminate", [name], self._recorder.get_time())
            cluster.kill_nodes([name], signal.SIGTERM)
            cluster.start_nodes([name])
            if cluster.nodes[name].role == "catalog":
                self._wait_until_current(name)
            fault.end_time = self._recorder.get_time()
            self._recorder.record_event(fault)

    def _wait_until_current(self, name: str) -> None:
        cluster = self._cluster
        version = cluster.fetch_health(cluster.list_names("worker")[0]).get("metadata_version", 0)
        wait_until(lambda: cluster.fetch_health(name).get("metadata_version", 0) >= version, 60)

    def _replace_worker(self) -> None:
        """Removes a running or a killed worker, and adds a new one."""
        cluster = self._cluster
        name, coordinator_name = self._choose_nodes("worker", 2)
        self._fault.node_names.append(name)
        if self._random.random() < 0.5:
            self._fault.notes.append("killed before the removal")
            cluster.kill_nodes([name])
            wait_until(
                lambda: cluster.fetch_metrics(coordinator_name).get(DEAD_METRIC, 0) > len(cluster.removed_names), 15
            )
        cluster.remove_worker(name, coordinator_name)
        wait_until(lambda: cluster.find_pid(name) is None, 40)
        cluster.start_cluster(len(cluster.list_names("worker")) + len(cluster.removed_names) + 1)
        new_name = cluster.list_names("worker")[-1]
        self._fault.node_names.append(new_name)
        cluster.save_disk(new_name)
