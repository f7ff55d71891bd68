"""Runs each node of a Nyala cluster in an anonymous network namespace, so that nftables can cut any link.

The calling process first moves to a namespace of its own (enter_private_network), which holds the bridge. Its client
connections are never filtered, so clients keep reaching a worker that is cut off from the cluster. Needs root.
"""

from __future__ import annotations

import json
import os
import secrets
import shutil
import signal
import ssl
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psycopg

from loop_disk import LoopDisk

Connection = psycopg.Connection[tuple[Any, ...]]
Link = tuple[str, str]
COMMAND_TIMEOUT_SECONDS = 180
START_TIMEOUT_SECONDS = 60
DEFAULT_GRACE_PERIOD_SECONDS = 2 * 3600
NAMESPACE_LIFETIME_SECONDS = 3600
SUBNET_PREFIX = "10.77.0"
FIRST_HOST_NUMBER = 10
MAX_NODE_COUNT = 60
NAMESPACE_VARIABLE = "HISTORY_CHECKER_PARENT_NAMESPACE"
DROP = "drop"
RESET = "meta l4proto tcp reject with tcp reset"


class CommandError(Exception):
    """A command exited with a non-zero status, or a node exited during its start."""


@dataclass(frozen=True)
class Node:
    name: str
    role: str
    host: str
    namespace_pid: int
    data_directory: Path


def wait_until(condition: Callable[[], object], timeout_seconds: float, interval_seconds: float = 0.2) -> bool:
    """Returns whether condition became true within timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_seconds)
    return True


def get_namespace_id(pid: int | str = "self") -> str:
    return os.readlink(f"/proc/{pid}/ns/net")


def enter_private_network(has_private_mounts: bool) -> None:
    """Executes this program again in a new network namespace, and creates the bridge there.

    has_private_mounts adds a mount namespace, which keeps every existing mount of the machine in use until the program exits.
    """
    if os.environ.get(NAMESPACE_VARIABLE, get_namespace_id()) == get_namespace_id():
        os.environ[NAMESPACE_VARIABLE] = get_namespace_id()
        options = ["--net", "--mount"] if has_private_mounts else ["--net"]
        os.execvp("unshare", ["unshare", *options, sys.executable, *sys.orig_argv[1:]])
    commands = f"link set lo up\nlink add hub type bridge\naddr add {SUBNET_PREFIX}.1/24 dev hub\nlink set hub up\n"
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)


def list_links(sources: Iterable[str], targets: Iterable[str], is_symmetric: bool = True) -> list[Link]:
    target_list = list(targets)
    links = [(source, target) for source in sources for target in target_list if source != target]
    return links + [(target, source) for source, target in links if is_symmetric]


class Cluster:
    """A cluster in one directory. As a context manager it kills its nodes and frees their namespaces on exit."""

    def __init__(
        self, command: Path, directory: Path, base_port: int, settings: Mapping[str, str], has_loop_disks: bool = False
    ) -> None:
        self.command = command
        self.earlier_commands: dict[str, Path] = {}
        """The nodes that start with another release than that of command."""
        self.has_tls = False
        """Must be set before start_cluster."""
        self.long_request_probability = 0.0
        """The fraction of the clients' requests that are padded with a comment."""
        self.workload_names: list[str] = []
        self.admits_clients = True
        """False while the nodes serve a history that will be discarded."""
        self.directory = directory.resolve()
        self.sql_port, self.peer_port, self.http_port = range(base_port, base_port + 3)
        self.settings = settings
        self.has_loop_disks = has_loop_disks
        self.nodes: dict[str, Node] = {}
        self.removed_names: set[str] = set()
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        self._namespace_holders: list[subprocess.Popen[bytes]] = []
        self._filtered_names: set[str] = set()
        self._disks: dict[str, LoopDisk] = {}

    def __enter__(self) -> Cluster:
        return self

    def __exit__(self, *_: object) -> None:
        for process in [*self._processes.values(), *self._namespace_holders]:
            process.kill()
            process.wait()
        for disk in self._disks.values():
            disk.unmount_image()

    def run_command(self, name: str, *arguments: object) -> str:
        """Runs the nyala command on the machine of the node name."""
        prefix = ["nsenter", "--target", self.nodes[name].namespace_pid, "--net"]
        command = self.earlier_commands.get(name, self.command)
        command_line = [str(argument) for argument in (*prefix, command, *arguments)]
        environment = os.environ | {"PGPASSWORD": self.get_admin_password()}
        result = subprocess.run(
            command_line, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS, env=environment, check=False
        )
        if result.returncode != 0:
            raise CommandError(
                f"{' '.join(command_line[5:])} exited with {result.returncode}: {(result.stdout + result.stderr)[-1500:]}"
            )
        return result.stdout

    def run_in_namespace(self, name: str, command_line: list[str], input_text: str = "") -> None:
        prefix = ["nsenter", "--target", str(self.nodes[name].namespace_pid), "--net"]
        subprocess.run(prefix + command_line, input=input_text, text=True, check=True)

    def start_cluster(self, worker_count: int, catalog_count: int = 3) -> None:
        """Creates the cluster, or starts its stopped nodes and adds workers up to worker_count."""
        if not self.nodes:
            for name in ("run", "logs", "data"):
                (self.directory / name).mkdir(parents=True)
            for name in ("secret", "admin-password"):
                (self.directory / name).touch(0o600)
                (self.directory / name).write_text(secrets.token_hex(16))
            if self.has_tls:
                hosts = [f"{SUBNET_PREFIX}.{FIRST_HOST_NUMBER + index}" for index in range(MAX_NODE_COUNT)]
                arguments = ["certificate", "create", "--dir", str(self.directory / "tls"), "--name", "node", *hosts]
                subprocess.run([self.command, *arguments], check=True, capture_output=True)
            self._add_node("health", "health")
            for index in range(catalog_count):
                self._add_node(f"catalog-{index + 1}", "catalog")
        for name in (f"worker-{index + 1}" for index in range(worker_count)):
            if name not in self.nodes:
                self._add_node(name, "worker")
        self.start_nodes(self.list_names())
        names = self.list_names("worker")
        wait_until(lambda: all(self.fetch_health(name).get("available_workers") == len(names) for name in names), 30)
        wait_until(lambda: self.fetch_health(names[0]).get("witness_count") == min(5, len(names)), 30)

    def _add_node(self, name: str, role: str) -> None:
        holder = subprocess.Popen(["unshare", "--net", "sleep", str(NAMESPACE_LIFETIME_SECONDS)])
        self._namespace_holders.append(holder)
        if not wait_until(lambda: get_namespace_id(holder.pid) != get_namespace_id(), 10, 0.01):
            raise TimeoutError(f"unshare created no network namespace for {name} within 10 s")
        host = f"{SUBNET_PREFIX}.{FIRST_HOST_NUMBER + len(self.nodes)}"
        self.nodes[name] = Node(name, role, host, holder.pid, self.directory / "data" / name / "node")
        if self.has_loop_disks and role != "health":
            self._disks[name] = LoopDisk(self.directory / "data" / f"{name}.img", self.directory / "data" / name)
        self.nodes[name].data_directory.parent.mkdir(exist_ok=True)
        commands = (
            f"link add name {name} type veth peer name eth0 netns {holder.pid}\nlink set dev {name} master hub up\n"
        )
        subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
        commands = f"link set lo up\naddr add {host}/24 dev eth0\nlink set eth0 up\n"
        self.run_in_namespace(name, ["ip", "-batch", "-"], commands)

    def launch_node(self, name: str) -> None:
        node = self.nodes[name]
        settings: dict[str, object] = {
            "name": name,
            "bind-address": node.host,
            "tls": "off",
            "port": self.peer_port,
            "http-port": self.http_port,
            "sql-port": self.sql_port,
            "data-directory": node.data_directory,
            "secret-file": self.directory / "secret",
            "health-address": f"{self.nodes['health'].host}:{self.peer_port}",
            "catalog-addresses": ",".join(f"{self.nodes[n].host}:{self.peer_port}" for n in self.list_names("catalog")),
            "warm-up-rounds": 1,
            "parent-pid": os.getpid(),
            **self.settings,
        }
        if self.has_tls:
            settings |= {
                "tls": "on",
                "tls-certificate-file": self.directory / "tls" / "node.pem",
                "tls-key-file": self.directory / "tls" / "node.key",
                "tls-authority-file": self.get_authority_path(),
            }
        if node.role == "catalog" and name not in self._processes:
            settings |= {
                "bootstrap": "true",
                "bootstrap-workers": len(self.list_names("worker")),
                "admin-password-file": self.directory / "admin-password",
            }
        config_path = self.directory / "run" / f"{name}.conf"
        config_path.write_text("".join(f"{key} = {value}\n" for key, value in settings.items()))
        heap_size = "600m" if node.role == "worker" else "400m"
        options = f"-Xmx{heap_size} -Xms100m -XX:ActiveProcessorCount=2 -XX:+UseParallelGC -XX:-UseTransparentHugePages"
        command = self.earlier_commands.get(name, self.command)
        with (self.directory / "logs" / f"{name}.log").open("ab") as log_file:
            self._processes[name] = subprocess.Popen(
                ["nsenter", "--target", str(node.namespace_pid), "--net", command, node.role, "--config", config_path],
                env=os.environ | {"NYALA_JAVA_OPTS": f"{options} {os.environ.get('NYALA_JAVA_OPTS', '')}"},
                stdout=log_file,
                stderr=log_file,
            )

    def start_nodes(self, names: Iterable[str], timeout_seconds: float = START_TIMEOUT_SECONDS) -> None:
        """Starts those of names that are stopped, and waits up to timeout_seconds until they serve."""
        name_list = [name for name in names if self.find_pid(name) is None]
        for name in name_list:
            self.launch_node(name)

        def is_serving(name: str) -> bool:
            if self.find_pid(name) is None:
                raise CommandError(f"{name} exited with status {self._processes[name].returncode} during its start")
            return self.fetch_health(name).get("status") == "serving"

        wait_until(lambda: all(map(is_serving, name_list)), timeout_seconds)

    def list_names(self, role: str | None = None) -> list[str]:
        nodes = list(self.nodes.values())
        return [node.name for node in nodes if role in (None, node.role) and node.name not in self.removed_names]

    def find_pid(self, name: str) -> int | None:
        process = self._processes.get(name)
        return process.pid if process and process.poll() is None else None

    def send_signal(self, names: Iterable[str], signal_number: signal.Signals) -> None:
        for name in names:
            self._processes[name].send_signal(signal_number)

    def kill_nodes(self, names: Iterable[str], signal_number: signal.Signals = signal.SIGKILL) -> None:
        name_list = list(names)
        self.send_signal(name_list, signal_number)
        if not wait_until(lambda: not any(map(self.find_pid, name_list)), 60, 0.02):
            raise TimeoutError(f"one of {name_list} still runs 60 s after {signal_number.name}")

    def cut_power(self, names: Iterable[str]) -> None:
        """Kills the nodes, and discards their unsynced writes. Peers get no reset until restore_links."""
        name_list = list(names)
        self.send_signal(name_list, signal.SIGSTOP)
        disks = self.list_disks(name_list)
        for disk in disks:
            disk.discard_unsynced_writes()
        self.cut_links(list_links(name_list, self.list_names()))
        self.kill_nodes(name_list)
        for disk in disks:
            disk.remount_image()

    def list_disks(self, names: Iterable[str]) -> list[LoopDisk]:
        return [self._disks[name] for name in names if name in self._disks]

    def run_recovery(self, worker_name: str, *arguments: str) -> str:
        return self.run_command(
            worker_name, "recover", "--config", self.directory / "run" / f"{worker_name}.conf", *arguments
        )

    def list_witnesses(self) -> list[str]:
        with self.open_connection(self.list_names("worker")[0]) as connection:
            return [row[0] for row in connection.execute("SELECT name FROM system.nodes WHERE is_witness")]

    def get_lifecycle(self, coordinator_name: str, name: str) -> str:
        with self.open_connection(coordinator_name) as connection:
            return str(
                connection.execute("SELECT lifecycle FROM system.nodes WHERE name = %s", [name]).fetchall()[0][0]
            )

    def cut_links(self, links: Iterable[Link], verdict: str = DROP) -> None:
        """Applies the nftables statement verdict to the packets of each (source, target), in target's namespace."""
        hosts_by_target = defaultdict(set)
        for source, target in links:
            hosts_by_target[target].add(self.nodes[source].host)
        for target, hosts in hosts_by_target.items():
            self._filtered_names.add(target)
            rules = (
                "add table ip faults\nadd chain ip faults input { type filter hook input priority 0; }\n"
                f"add rule ip faults input ip saddr {{ {', '.join(hosts)} }} {verdict}\n"
            )
            self.run_in_namespace(target, ["nft", "-f", "-"], rules)

    def restore_links(self) -> None:
        while self._filtered_names:
            self.run_in_namespace(self._filtered_names.pop(), ["nft", "flush", "table", "ip", "faults"])

    def limit_bandwidth(self, name: str, rate: str | None) -> None:
        """Limits what name sends to rate, such as "8mbit". None removes the limit."""
        arguments = f"add dev eth0 root tbf rate {rate} burst 128k latency 300ms" if rate else "del dev eth0 root"
        self.run_in_namespace(name, ["tc", "qdisc", *arguments.split()])

    def save_disk(self, name: str) -> None:
        """Copies the data directory. A running node is suspended meanwhile, so that the copy is crash-consistent."""
        copy_directory = self.directory / "saved" / name
        shutil.rmtree(copy_directory, ignore_errors=True)
        copy_directory.parent.mkdir(exist_ok=True)
        self.send_signal([name], signal.SIGSTOP)
        try:
            time.sleep(0.05)
            subprocess.run(["cp", "-a", self.nodes[name].data_directory, copy_directory], check=True)
        finally:
            self.send_signal([name], signal.SIGCONT)

    def revert_disk(self, name: str) -> None:
        """Replaces the data directory of a stopped node with the copy from save_disk."""
        self.erase_disk(name)
        subprocess.run(["cp", "-a", self.directory / "saved" / name, self.nodes[name].data_directory], check=True)
        subprocess.run(["sync", "--file-system", self.nodes[name].data_directory], check=True)

    def erase_disk(self, name: str) -> None:
        shutil.rmtree(self.nodes[name].data_directory, ignore_errors=True)

    def remove_worker(self, name: str, coordinator_name: str) -> str:
        output = self.run_command(coordinator_name, "node", "remove", "--url", self.get_url(coordinator_name), name)
        self.removed_names.add(name)
        self.earlier_commands.pop(name, None)
        return output

    def get_grace_period_seconds(self) -> int:
        """The setting deletion-grace-period must have the unit s."""
        return int(self.settings.get("deletion-grace-period", str(DEFAULT_GRACE_PERIOD_SECONDS)).removesuffix("s"))

    def get_authority_path(self) -> Path:
        return self.directory / "tls" / "authority.pem"

    def get_url(self, worker_name: str, user: str = "admin") -> str:
        options = f"sslmode=verify-ca&sslrootcert={self.get_authority_path()}" if self.has_tls else "sslmode=disable"
        return f"postgresql://{user}@{self.nodes[worker_name].host}:{self.sql_port}/nyala?{options}"

    def get_replica_directory(self, name: str) -> Path:
        return self.nodes[name].data_directory / "files" / "files"

    def get_admin_password(self) -> str:
        return (self.directory / "admin-password").read_text().strip()

    def open_connection(self, name: str, user: str = "admin") -> Connection:
        """Every user has the password of admin."""
        return psycopg.connect(
            self.get_url(name, user),
            password=self.get_admin_password(),
            connect_timeout=3,
            autocommit=True,
            prepare_threshold=None,
        )

    def _fetch_page(self, name: str, path: str) -> str:
        """Returns an empty string if the node does not answer within 2 s."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        if self.has_tls:
            context.load_verify_locations(self.get_authority_path())
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        url = f"{'https' if self.has_tls else 'http'}://{self.nodes[name].host}:{self.http_port}{path}"
        try:
            with opener.open(url, timeout=2) as response:
                return str(response.read(), "utf-8")
        except urllib.error.HTTPError as error:
            return error.read().decode()
        except OSError:
            return ""

    def fetch_health(self, name: str) -> dict[str, Any]:
        return dict(json.loads(self._fetch_page(name, "/health") or "{}"))

    def fetch_metrics(self, name: str) -> dict[str, float]:
        lines = self._fetch_page(name, "/metrics").splitlines()
        return {key: float(value) for key, _, value in (line.rpartition(" ") for line in lines if line[:1].isalpha())}

    def find_catalog_leader(self) -> str | None:
        return next((name for name in self.list_names("catalog") if self.fetch_health(name).get("leader")), None)
