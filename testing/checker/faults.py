"""Injects one fault at a time, and waits for full recovery, so that at most two replicas of a file are ever damaged."""

from __future__ import annotations

import shutil
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import psycopg

from cluster import DROP, RESET, Cluster, CommandError, Link, list_links, wait_until
from history import Fault, Recorder
from procedures import OperatorProcedures
from storage_audit import find_replica_defects, list_underreplicated_files

RECOVERY_TIMEOUT_SECONDS = 90
UPGRADE_MARGIN_SECONDS = 90
"""A run goes on for this long after the start of its last upgrade."""
DAMAGE_SECONDS = 20
PACKET_LOSS = "numgen random mod 100 < 20 drop"
FAULTS_WITHOUT_HEALTH = (
    "worker_restart worker_terminate worker_cut worker_pause worker_old_disk worker_link_cut catalog_restart mixed_kill"
    " cluster_kill"
).split()
ALIVE_METRIC = 'nyala_workers{state="alive"}'


def read_file_if_present(path: Path) -> bytes | None:
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return None


class FaultInjector(OperatorProcedures):
    def __init__(self, cluster: Cluster, recorder: Recorder, seed: int) -> None:
        super().__init__(cluster, recorder, seed)
        self._is_stop_requested = False
        self._injectors: dict[str, Callable[[], None]] = {
            "health_pause_10": partial(self._pause_health, 10),
            "health_kill": lambda: self._kill_nodes(["health"], 6),
            "services_kill": lambda: self._kill_nodes(["health", *cluster.list_names("catalog")], 12),
            "services_pause": lambda: self._pause_nodes(["health", *cluster.list_names("catalog")], 12),
            "services_kill_with_worker_restart": self._restart_worker_without_services,
            "health_kill_with_worker_pause": self._pause_worker_without_health,
            "lagging_quorum_recovery": self._recover_with_lagging_quorum,
            "cluster_kill": lambda: self._kill_nodes(cluster.list_names(), 0),
            "worker_terminate": lambda: self._kill_nodes(self._choose_nodes("worker", 1), 0, signal.SIGTERM),
            "worker_replace": self._replace_worker,
            "worker_file_damage": self._damage_data_files,
            "worker_metadata_damage": self._damage_worker_metadata,
            "catalog_log_damage": self._damage_catalog_log,
            "catalog_all_disks": lambda: self._replace_disks(cluster.list_names("catalog"), self._replace_any_disk),
            "cluster_terminate": lambda: self._kill_nodes(cluster.list_names(), 0, signal.SIGTERM),
            "rolling_restart": self._restart_nodes_in_sequence,
            "catalog_terminate": lambda: self._kill_nodes(self._choose_nodes("catalog", 1), 0, signal.SIGTERM),
            "health_kill_with_two_worker_pauses": lambda: self._pause_worker_without_health(2),
            "health_and_worker_kill": lambda: self._kill_nodes(["health", *self._choose_nodes("worker")], 14),
            "health_and_worker_power_loss": lambda: self._cut_power(["health", *self._choose_nodes("worker")]),
            "health_and_worker_cut": lambda: self._isolate_nodes(
                ["health", *self._choose_nodes("worker", 1)], cluster.list_names()
            ),
            "health_kill_with_worker_disk": self._replace_disk_without_health,
            "faults_without_health": self._inject_faults_without_health,
            "worker_removal_with_faults": self._remove_worker_during_faults,
            "disk_errors_and_power_loss": self._fail_disks,
            "health_cut": lambda: self._isolate_nodes(["health"], cluster.list_names()),
            "services_cut": lambda: self._isolate_nodes(
                ["health", *cluster.list_names("catalog")], cluster.list_names("worker")
            ),
            "worker_cut_from_workers": lambda: self._isolate_nodes(
                self._choose_nodes("worker", 1), cluster.list_names("worker")
            ),
            "worker_cut_from_catalog": lambda: self._isolate_nodes(
                self._choose_nodes("worker", 1), cluster.list_names("catalog")
            ),
            "worker_cut_from_health": lambda: self._isolate_nodes(self._choose_nodes("worker", 1), ["health"]),
            "catalog_cut_from_workers": lambda: self._isolate_nodes(
                self._choose_nodes("catalog", 1), cluster.list_names("worker")
            ),
            "catalog_cut_from_catalog": lambda: self._isolate_nodes(
                self._choose_nodes("catalog", 1), cluster.list_names("catalog")
            ),
            "overlapping_faults": self._overlap_faults,
            "client_cut": self._cut_clients,
            "witness_majority_pause": lambda: self._pause_nodes(
                self._choose_half_of_workers(), self._choose_duration()
            ),
            "catalog_cut_from_most_workers": lambda: self._isolate_nodes(
                self._choose_half_of_workers(), cluster.list_names("catalog")
            ),
            "worker_link_cut": self._cut_worker_link,
            "cluster_split": self._split_cluster,
            "connection_resets": self._reset_connections,
            "worker_packet_loss": lambda: self._isolate_nodes(
                self._choose_nodes("worker", 1), cluster.list_names(), PACKET_LOSS
            ),
            "worker_slow_link": self._limit_worker_bandwidth,
            "worker_short_pauses": self._pause_workers_repeatedly,
            "worker_power_loss": lambda: self._cut_power(self._choose_nodes("worker")),
            "mixed_power_loss": lambda: self._cut_power(self._choose_mixed_nodes()),
            "catalog_power_loss": lambda: self._cut_power(cluster.list_names("catalog")),
            "cluster_power_loss": lambda: self._cut_power(cluster.list_names()),
            "cluster_power_loss_twice": self._cut_power_during_recovery,
            "catalog_replace": self._replace_catalog_replica,
            "lost_witnesses": self._declare_witnesses_powered_off,
            "recovery_without_witnesses": self._recover_without_witnesses,
            "fork_keep_cluster_history": self._discard_fork_of_workers,
            "fork_keep_worker_history": self._discard_fork_of_catalog,
            "upgrade_node": self._upgrade_node,
            "downgrade_node": self._downgrade_node,
            "mixed_kill": lambda: self._kill_nodes(self._choose_mixed_nodes(), self._choose_duration()),
            "mixed_pause": lambda: self._pause_nodes(self._choose_mixed_nodes(), self._choose_duration()),
            "mixed_disks": lambda: self._replace_disks(self._choose_mixed_nodes(), self._replace_any_disk),
        }
        for role in ("worker", "catalog"):
            self._register_role_injectors(role)

    def list_kinds(self) -> list[str]:
        return list(self._injectors)

    def request_stop(self) -> None:
        """Ends run_schedule after the current fault."""
        self._is_stop_requested = True

    def run_schedule(self, duration_seconds: float, kinds: list[str]) -> None:
        """Injects random permutations of kinds until the time is over or a recovery fails."""
        self._save_disks()
        schedule: list[str] = []
        while self._recorder.get_time() < duration_seconds and not self._is_stop_requested:
            if "upgrade_node" in kinds and self._cluster.earlier_commands:
                duration_seconds = max(duration_seconds, self._recorder.get_time() + UPGRADE_MARGIN_SECONDS)
            if not schedule:
                schedule = list(kinds)
                self._random.shuffle(schedule)
            time.sleep(self._random.uniform(3, 5))
            if file_names := list_underreplicated_files(self._cluster):
                self._recorder.record_anomaly("G24.replica_count", f"without a fault: {file_names[:3]}")
            if not self._inject_fault(schedule.pop()):
                return
            if self._random.random() < 0.08 or self._fault.kind.startswith("fork"):
                self._save_disks()

    def _register_role_injectors(self, role: str) -> None:
        cluster, choose = self._cluster, partial(self._choose_nodes, role)
        self._injectors |= {
            f"{role}_kill": lambda: self._kill_nodes(choose(), self._choose_duration()),
            f"{role}_restart": lambda: self._kill_nodes(choose(), 0),
            f"{role}_pause": lambda: self._pause_nodes(choose(), self._choose_duration()),
            f"{role}_cut": lambda: self._isolate_nodes(choose(1), cluster.list_names()),
            f"{role}_cut_inbound": lambda: self._cut_one_direction(choose(1), is_inbound=True),
            f"{role}_cut_outbound": lambda: self._cut_one_direction(choose(1), is_inbound=False),
            f"{role}_old_disk": lambda: self._replace_disks(choose(), cluster.revert_disk),
            f"{role}_empty_disk": lambda: self._replace_disks(choose(), cluster.erase_disk),
            f"{role}_disk_during_recovery": lambda: self._replace_disks_in_sequence(choose(2)),
        }

    def _inject_fault(self, kind: str) -> bool:
        """Returns whether the cluster has recovered."""
        self._fault = fault = Fault(kind, [], self._recorder.get_time())
        try:
            self._injectors[kind]()
            has_recovered = wait_until(lambda: not self._find_defects(), RECOVERY_TIMEOUT_SECONDS, 0.5)
            defects = [] if has_recovered else self._find_defects()
        except (CommandError, TimeoutError, psycopg.Error) as error:
            defects = [str(error)]
        fault.end_time = self._recorder.get_time()
        self._recorder.record_event(fault)
        print(f"{fault.start_time:6.1f} to {fault.end_time:6.1f} s {kind} {fault.node_names} {fault.notes}", flush=True)
        if defects:
            self._recorder.record_anomaly("P6.recovery", f"{len(defects)} defects after {kind}: {defects[:3]}")
        return not defects

    def _find_defects(self) -> list[str]:
        cluster = self._cluster
        worker_names = cluster.list_names("worker")
        return (
            [f"{name} has exited" for name in cluster.list_names() if cluster.find_pid(name) is None]
            or [
                f"{name} does not see {len(worker_names)} live workers"
                for name in worker_names
                if cluster.fetch_metrics(name).get(ALIVE_METRIC, 0) < len(worker_names)
            ]
            or ([] if cluster.find_catalog_leader() else ["the catalog has no leader"])
            or find_replica_defects(cluster)
        )

    def _save_disks(self) -> None:
        fault = Fault("save_disks", self._cluster.list_names("worker"), self._recorder.get_time())
        for name in self._cluster.list_names("worker") + self._cluster.list_names("catalog"):
            self._cluster.save_disk(name)
        fault.end_time = self._recorder.get_time()
        self._recorder.record_event(fault)
        wait_until(lambda: self._cluster.find_catalog_leader() is not None, 20)

    def _pause_health(self, seconds: float) -> None:
        """A worker that was marked dead rejoins under a new incarnation, which reveals a false death."""

        def get_incarnations() -> dict[str, float | None]:
            names = self._cluster.list_names("worker")
            return {name: self._cluster.fetch_metrics(name).get("nyala_incarnation") for name in names}

        before = get_incarnations()
        self._pause_nodes(["health"], seconds)
        time.sleep(6)
        changed_names = [name for name, value in get_incarnations().items() if value and value != before[name]]
        if changed_names:
            self._recorder.record_anomaly("false_death", f"{changed_names} rejoined after a pause of {seconds} s")

    def _replace_any_disk(self, name: str) -> None:
        replace_disk = self._random.choice([self._cluster.erase_disk, self._cluster.revert_disk])
        self._fault.notes.append(f"{name}: {replace_disk.__name__}")
        replace_disk(name)

    def _replace_disks(self, names: list[str], change_disk: Callable[[str], None]) -> None:
        self._fault.node_names += names
        self._cluster.kill_nodes(names)
        for name in names:
            change_disk(name)
        self._cluster.start_nodes(names)

    def _replace_disks_in_sequence(self, names: list[str]) -> None:
        for name in names:
            self._replace_disks([name], self._replace_any_disk)
        self._kill_nodes(names[:1], 0)

    def _restart_worker_without_services(self) -> None:
        service_names = ["health", *self._cluster.list_names("catalog")]
        self._fault.node_names += service_names
        self._cluster.kill_nodes(service_names)
        self._kill_nodes(self._choose_nodes("worker", 1), 3)
        time.sleep(4)
        self._cluster.start_nodes(service_names)

    def _pause_worker_without_health(self, worker_count: int = 1) -> None:
        self._fault.node_names.append("health")
        self._cluster.kill_nodes(["health"])
        self._pause_nodes(self._choose_nodes("worker", worker_count), 20)
        self._cluster.start_nodes(["health"])

    def _replace_disk_without_health(self) -> None:
        self._fault.node_names += ["health", *(names := self._choose_nodes("worker", 1))]
        self._cluster.kill_nodes(["health", *names])
        self._replace_any_disk(names[0])
        self._cluster.start_nodes(names, 15)
        time.sleep(5)
        self._cluster.start_nodes(["health"])

    def _inject_faults_without_health(self) -> None:
        """Records each inner fault by itself. The cluster must recover from it while the health service is still down."""
        outer_fault = self._fault
        outer_fault.node_names.append("health")
        self._cluster.kill_nodes(["health"])
        self._cluster.removed_names.add("health")
        all(map(self._inject_fault, self._random.sample(FAULTS_WITHOUT_HEALTH, 4)))
        self._cluster.removed_names.remove("health")
        self._cluster.start_nodes(["health"])
        self._fault = outer_fault

    def _remove_worker_during_faults(self) -> None:
        """Repeats node remove until it succeeds, injects a fault during its first attempt, and then adds a worker."""
        cluster = self._cluster
        name, coordinator_name = self._choose_nodes("worker", 2)
        victim_name = self._random.choice([name, coordinator_name, *cluster.list_names()])
        action = self._random.choice(["kill", "pause", "cut", "erase"])
        self._fault.node_names = [name, victim_name]
        self._fault.notes.append(action)

        def try_removal() -> bool:
            try:
                cluster.remove_worker(name, coordinator_name)
            except CommandError as error:
                self._fault.notes.append(str(error)[-160:])
            return name in cluster.removed_names

        with ThreadPoolExecutor(1) as executor:
            removal = executor.submit(wait_until, try_removal, RECOVERY_TIMEOUT_SECONDS, 2)
            wait_until(lambda: removal.done() or cluster.get_lifecycle(coordinator_name, name) != "active", 20, 0.05)
            time.sleep(self._random.uniform(0, 1))
            if action == "pause":
                self._pause_nodes([victim_name], 9)
            elif action == "cut":
                self._isolate_nodes([victim_name], cluster.list_names())
            else:
                cluster.kill_nodes([victim_name])
                if action == "erase":
                    cluster.erase_disk(victim_name)
                cluster.start_nodes([victim_name], 0)
            if not removal.result():
                raise TimeoutError(f"{name} was not removed: {self._fault.notes[-1]}")
        cluster.kill_nodes([name])
        cluster.erase_disk(name)
        time.sleep(3)
        cluster.start_cluster(len(cluster.list_names("worker")) + len(cluster.removed_names) + 1)
        self._fault.node_names.append(new_name := cluster.list_names("worker")[-1])
        cluster.save_disk(new_name)

    def _recover_with_lagging_quorum(self) -> None:
        """Reverts one catalog and one witness disk. Lagging nodes start with those two, and the others 12 s later."""
        cluster = self._cluster
        witness_names = cluster.list_witnesses()
        self._random.shuffle(witness_names)
        leader_name = cluster.find_catalog_leader()
        catalog_names = sorted(cluster.list_names("catalog"), key=lambda name: name != leader_name)
        reverted_names = [catalog_names[0], witness_names[0]]
        lagging_names = [catalog_names[2], *witness_names[1:3]]
        self._fault.node_names = cluster.list_names()
        self._fault.notes += [f"lagging {lagging_names}", f"reverted {reverted_names}"]
        cluster.kill_nodes(lagging_names)
        time.sleep(3)
        cluster.kill_nodes(cluster.list_names())
        for name in reverted_names:
            cluster.revert_disk(name)
        cluster.start_nodes(["health", *lagging_names, *reverted_names], 10)
        time.sleep(12)
        cluster.start_nodes(cluster.list_names())

    def _cut_power(self, names: list[str]) -> None:
        self._fault.node_names += names
        self._cluster.cut_power(names)
        time.sleep(self._random.choice([0, 2, 8]))
        self._cluster.restore_links()
        self._cluster.start_nodes(names)

    def _choose_disk_owners(self) -> list[str]:
        cluster = self._cluster
        return self._random.choice(
            [
                cluster.list_names(),
                cluster.list_names("worker"),
                cluster.list_names("catalog"),
                self._choose_mixed_nodes(),
            ]
        )

    def _fail_disks(self) -> None:
        """Running nodes lose their unsynced writes and get EIO, so a write that they still acknowledge is lost."""
        self._fault.notes += (names := self._choose_disk_owners())
        for disk in self._cluster.list_disks(names):
            disk.discard_unsynced_writes()
        time.sleep(self._choose_duration())
        self._cut_power(self._cluster.list_names())

    def _cut_power_during_recovery(self) -> None:
        cluster = self._cluster
        cluster.cut_power(cluster.list_names())
        cluster.restore_links()
        cluster.start_nodes(cluster.list_names(), self._random.uniform(4, 20))
        time.sleep(self._random.uniform(0, 2))
        self._cut_power(cluster.list_names())

    def _replace_catalog_replica(self) -> None:
        """The addresses of the catalog are fixed, so a replica is replaced by an empty one. Another restarts meanwhile."""
        lost_name, restarted_name = self._choose_nodes("catalog", 2)
        self._fault.node_names.append(lost_name)
        self._cluster.kill_nodes([lost_name])
        self._cluster.erase_disk(lost_name)
        time.sleep(5)
        self._kill_nodes([restarted_name], 0)
        time.sleep(5)
        self._cluster.start_nodes([lost_name])

    def _damage_file(self, path: Path) -> None:
        try:
            content = bytearray(path.read_bytes())
            offset = self._random.randrange(len(content.rstrip(b"\0")) or 1)
            match self._random.choice(["flip", "truncate", "delete"]):
                case "flip" if content:
                    with path.open("r+b") as file:
                        file.seek(offset)
                        file.write(bytes([content[offset] ^ 1 << self._random.randrange(8)]))
                case "truncate":
                    with path.open("r+b") as file:
                        file.truncate(offset)
                case _:
                    path.unlink()
        except FileNotFoundError:
            pass

    def _damage_data_files(self) -> None:
        """The first scrub starts after 10 minutes, so the replicas that no read has met are put back after DAMAGE_SECONDS."""
        self._fault.node_names = self._choose_nodes("worker")
        original_contents: dict[Path, bytes] = {}
        for name in self._fault.node_names:
            paths = [
                path for path in self._cluster.get_replica_directory(name).iterdir() if self._random.random() < 0.5
            ]
            self._fault.notes.append(f"{len(paths)} files")
            for path in paths:
                if content := read_file_if_present(path):
                    original_contents[path] = content
                    self._damage_file(path)
        time.sleep(DAMAGE_SECONDS)
        for path, content in original_contents.items():
            if read_file_if_present(path) != content:
                temporary_path = path.parents[2] / "undamaged"
                temporary_path.write_bytes(content)
                temporary_path.replace(path)

    def _damage_one_file(self, pattern: str, name: str) -> None:
        path = self._random.choice(sorted(self._cluster.nodes[name].data_directory.glob(pattern)))
        self._fault.notes.append(f"{name}: {path.name}")
        self._damage_file(path)

    def _damage_worker_metadata(self) -> None:
        self._replace_disks(self._choose_nodes("worker"), partial(self._damage_one_file, "metadata/*"))

    def _damage_catalog_log(self) -> None:
        """If the replica does not start, its catalog directory is deleted, as docs/formats.md instructs."""
        names = self._choose_nodes("catalog", 1)
        try:
            self._replace_disks(names, partial(self._damage_one_file, "catalog/raft/*/current/log_*"))
            has_started = not wait_until(lambda: self._cluster.find_pid(names[0]) is None, 3)
        except CommandError:
            has_started = False
        if not has_started:
            self._fault.notes.append("did not start; catalog directory deleted")
            shutil.rmtree(self._cluster.nodes[names[0]].data_directory / "catalog")
            self._cluster.start_nodes(names)

    def _overlap_faults(self) -> None:
        """For 25 s, kills, starts, pauses, resumes and partitions random nodes without waiting for a recovery."""
        cluster, generator = self._cluster, self._random
        self._fault.node_names = names = cluster.list_names()
        self._fault.kind = "overlapping_pauses_kills_and_cuts"
        deadline = time.monotonic() + 25
        while time.monotonic() < deadline:
            name = generator.choice(names + cluster.list_names("catalog"))
            action = generator.choice(["kill", "restart", "pause", "split", "one_way", "repair", "repair"])
            self._fault.notes.append(f"{action} {name}")
            if action in ("kill", "restart"):
                cluster.kill_nodes([name])
                cluster.start_nodes([name] * (action == "restart"), 0)
            elif action == "pause":
                cluster.send_signal([name], signal.SIGSTOP)
            elif action == "repair":
                cluster.restore_links()
                cluster.send_signal(names, signal.SIGCONT)
                cluster.start_nodes(names, 0)
            else:
                side = generator.sample(names, generator.randint(1, len(names) // 2))
                cluster.restore_links()
                cluster.cut_links(list_links(side, set(names) - set(side), is_symmetric=action == "split"))
            time.sleep(generator.uniform(0.2, 4))
        cluster.restore_links()
        cluster.send_signal(names, signal.SIGCONT)
        cluster.start_nodes(names)

    def _cut_links(self, links: list[Link], verdict: str = DROP) -> None:
        seconds = self._random.choice([3, 9, 18, 18])
        self._fault.notes.append(f"{verdict} for {seconds} s")
        self._cluster.cut_links(links, verdict)
        time.sleep(seconds)
        self._cluster.restore_links()

    def _isolate_nodes(self, names: list[str], peer_names: list[str], verdict: str = DROP) -> None:
        self._fault.node_names += names
        self._cut_links(list_links(names, peer_names), verdict)

    def _cut_one_direction(self, names: list[str], is_inbound: bool) -> None:
        """Drops either all packets of one direction, or only those of the connections opened in that direction."""
        self._fault.node_names += names
        sides = (self._cluster.list_names(), names)
        verdict = self._random.choice([DROP, f"tcp dport {self._cluster.peer_port} {DROP}"])
        self._cut_links(list_links(*(sides if is_inbound else sides[::-1]), is_symmetric=False), verdict)

    def _cut_clients(self) -> None:
        """Drops the SQL traffic of one worker in both directions. The requests and closes of that time arrive afterwards."""
        self._fault.node_names = names = self._random.sample(self._cluster.list_names("worker")[:2], 1)
        rules = "add table ip clients\n"
        for hook, field in (("input", "dport"), ("output", "sport")):
            rules += f"add chain ip clients {hook} {{ type filter hook {hook} priority 0; }}\n"
            rules += f"add rule ip clients {hook} tcp {field} {self._cluster.sql_port} drop\n"
        self._cluster.run_in_namespace(names[0], ["nft", "-f", "-"], rules)
        time.sleep(self._random.choice([0.3, 0.8, 3, 6]))
        self._cluster.run_in_namespace(names[0], ["nft", "delete", "table", "ip", "clients"])
        time.sleep(4)

    def _cut_worker_link(self) -> None:
        self._fault.node_names = names = self._choose_nodes("worker", 2)
        self._cut_links(list_links(names[:1], names[1:], is_symmetric=self._random.random() < 0.5))

    def _split_cluster(self) -> None:
        side = self._choose_nodes("catalog", 1) + self._choose_nodes("worker", self._random.randint(2, 4))
        side += ["health"] * self._random.randint(0, 1)
        self._fault.node_names = self._cluster.list_names()
        self._fault.notes.append(f"side {side}")
        self._cut_links(list_links(side, set(self._cluster.list_names()) - set(side)))

    def _reset_connections(self) -> None:
        self._fault.node_names = names = self._cluster.list_names()
        for _ in range(12):
            self._cluster.cut_links(list_links(names, [self._random.choice(names)], is_symmetric=False), RESET)
            time.sleep(self._random.uniform(0.02, 0.2))
            self._cluster.restore_links()
            time.sleep(self._random.uniform(0.2, 1.2))

    def _limit_worker_bandwidth(self) -> None:
        self._fault.node_names = names = self._choose_nodes("worker", 1)
        self._cluster.limit_bandwidth(names[0], "8mbit")
        time.sleep(12)
        self._cluster.limit_bandwidth(names[0], None)

    def _pause_workers_repeatedly(self) -> None:
        """Pauses below the suspect timeout provoke backup scans and second attempts."""
        self._fault.node_names = names = self._cluster.list_names("worker")
        for _ in range(25):
            name = self._random.choice(names)
            self._cluster.send_signal([name], signal.SIGSTOP)
            time.sleep(self._random.uniform(0.1, 0.7))
            self._cluster.send_signal([name], signal.SIGCONT)
