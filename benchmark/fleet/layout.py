"""Derives the nodes of a cluster, their ports and their racks from a host list."""

from dataclasses import dataclass
from pathlib import Path

ROLES = ("driver", "health", "catalog", "worker")
PORTS_PER_NODE = 3
MIN_RACK_COUNT = 10


@dataclass(frozen=True)
class Node:
    """role_index counts the nodes of one role. slot counts those of that role on one machine, which has slot_count."""

    role: str
    role_index: int
    machine_index: int
    host: str
    slot: int
    slot_count: int
    port: int

    @property
    def name(self) -> str:
        return f"{self.role}-{self.role_index}"

    @property
    def address(self) -> str:
        return f"{self.host}:{self.port}"

    @property
    def http_url(self) -> str:
        return f"https://{self.host}:{self.port + 1}"

    @property
    def sql_port(self) -> int:
        return self.port + 2


class Layout:
    """Each line of host_list has a host and its roles. Every node has ports of its own, so a host may be repeated."""

    def __init__(self, host_list: Path, machine_count: int | None, base_port: int) -> None:
        lines = [line.split() for line in host_list.read_text().splitlines() if line.strip()][:machine_count]
        self.hosts = [host for host, *_ in lines]
        self.nodes: list[Node] = []
        for host, *roles in lines:
            if not roles or not set(roles) <= set(ROLES):
                raise SystemExit(f"error: host {host} in {host_list} has the roles {roles}; expected some of {ROLES}")
        for role in ROLES:
            # The generator puts the replicas of a file on nearby worker indexes, which must be on different machines.
            slots = sorted((slot, index) for index, line in enumerate(lines) for slot in range(line[1:].count(role)))
            for role_index, (slot, index) in enumerate(slots):
                port = base_port + PORTS_PER_NODE * len(self.nodes)
                self.nodes.append(
                    Node(role, role_index, index, self.hosts[index], slot, lines[index][1:].count(role), port)
                )
        counts = {role: len(self.list_nodes(role)) for role in ROLES}
        if counts["driver"] != 1 or counts["health"] != 1 or counts["catalog"] not in (1, 3) or not counts["worker"]:
            raise SystemExit(
                f"error: {host_list} has {counts}; expected 1 driver, 1 health, 1 or 3 catalog and workers"
            )

    def list_nodes(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def find_machine_index(self, machine: str) -> int:
        if machine in self.hosts:
            return self.hosts.index(machine)
        if machine.isdigit() and int(machine) < len(self.hosts):
            return int(machine)
        raise SystemExit(f"error: machine {machine} is neither a listed host nor an index below {len(self.hosts)}")

    def get_rack(self, worker: Node) -> str:
        """The rack count divides the machine count, so that the last and the first workers' racks differ too."""
        indexes = sorted({node.machine_index for node in self.list_nodes("worker")})
        divisors = (count for count in range(MIN_RACK_COUNT, len(indexes)) if len(indexes) % count == 0)
        return f"rack-{indexes.index(worker.machine_index) % next(divisors, len(indexes))}"
