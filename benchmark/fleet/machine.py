#!/usr/bin/env python3
"""Does one machine's part of a step of the freight benchmark. Run the same command line on all machines."""

import argparse
import gzip
import json
import os
import resource
import shutil
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from layout import Layout, Node

BUNDLE_DIRECTORY = Path(__file__).resolve().parent.parent
SECRET_DIRECTORY = BUNDLE_DIRECTORY / "secrets"
STOP_TIMEOUT_SECONDS = 20
# What bin/nyala chooses on a machine with one core and 4 GiB.
ONE_CORE_JAVA_OPTIONS = (
    "-XX:+UseParallelGC -Xmx2400m -Xms1280m -Xmn680m -XX:+AlwaysPreTouch -XX:-UseAdaptiveSizePolicy"
    " -XX:InitialSurvivorRatio=6"
)


def read_library_variable(home: Path, commands: str, name: str) -> str:
    """Returns the value of the variable name after commands, which may use the functions of home/bin/lib.sh."""
    script = f'nyala_home=$0; source "$0/bin/lib.sh"; {commands}; echo "${name}"'
    return subprocess.check_output(["bash", "-ec", script, home], text=True).strip()


def wait_for_processes(processes: list[subprocess.Popen[bytes]]) -> None:
    if any([process.wait() for process in processes]):
        raise SystemExit(1)


def is_serving(worker: Node, context: ssl.SSLContext) -> bool:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    try:
        with opener.open(f"{worker.http_url}/health", timeout=5) as response:
            return json.load(response)["status"] == "serving"
    except OSError:
        return False


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.layout = Layout(options.hosts, options.machine_count, options.base_port)
        self.index = self.layout.find_machine_index(options.machine)
        nodes = [node for node in self.layout.nodes if node.machine_index == self.index]
        self.daemons = [node for node in nodes if node.role != "driver"]
        self.workers = [node for node in nodes if node.role == "worker"]
        self.is_driver = len(self.daemons) < len(nodes)
        self.data_directory: Path = options.data_directory.resolve()
        self.output_directory: Path = options.output_directory.resolve()
        self.pid_directory = self.data_directory / "pids"
        self.data_options_file = self.data_directory / "data-options.json"
        self.java_home = Path(read_library_variable(BUNDLE_DIRECTORY, "find_jdk", "JAVA_HOME"))
        self.pid_directory.mkdir(parents=True, exist_ok=True)
        self.output_directory.mkdir(parents=True, exist_ok=True)

    def generate_files(self, data_options: list[str]) -> None:
        """Writes the workers' files. The arguments, such as --configuration quarter, also apply to later steps."""
        worker_count = len(self.layout.list_nodes("worker"))
        self.data_options_file.write_text(json.dumps([*data_options, f"--workers={worker_count}"]))
        shutil.rmtree(self.data_directory / "generated", ignore_errors=True)
        commands = [
            self.build_benchmark_command(
                ["-Xms1g", "-Xmx2g", "-XX:+UseTransparentHugePages"],
                "generate",
                f"--worker-index={worker.role_index}",
                f"--import-directory={self.data_directory / 'generated' / worker.name}",
            )
            for worker in self.workers
        ]
        wait_for_processes([subprocess.Popen(command) for command in commands])

    def start_nodes(self, settings: list[str]) -> None:
        """Starts the nodes that are not running. The arguments are further settings of workers, as NAME=VALUE."""
        stopped_nodes = [node for node in self.daemons if self.find_process(node.name) is None]
        if stopped_nodes:
            home = self.unpack_release(self.options.release)
            for node in stopped_nodes:
                config_file = self.prepare_node(node, settings)
                command = [home / "bin" / "nyala", node.role, "--config", config_file]
                environment = dict(os.environ)
                if node.role == "worker" and node.slot_count > 1:
                    processor_ids = sorted(os.sched_getaffinity(0))
                    command = ["taskset", "-c", str(processor_ids[node.slot % len(processor_ids)]), *command]
                    environment.setdefault("NYALA_JAVA_OPTS", ONE_CORE_JAVA_OPTIONS)
                # find_process sees this path even if the kernel truncates the class path and all that follows it.
                marker = f"-Dnyala.configFile={config_file}"
                environment["NYALA_JAVA_OPTS"] = f"{marker} {environment.get('NYALA_JAVA_OPTS', '')}"
                self.start_process(node.name, command, environment)
        if self.find_process("sampler") is None:
            sampler = [sys.executable, BUNDLE_DIRECTORY / "bin" / "sample_usage.py", self.pid_directory]
            self.start_process("sampler", [*sampler, self.data_directory / "usage.jsonl"], dict(os.environ))

    def wait_for_workers(self, _: list[str]) -> None:
        """Returns on the driver when all workers serve."""
        pending = self.layout.list_nodes("worker") if self.is_driver else []
        context = ssl.create_default_context(cafile=SECRET_DIRECTORY / "authority.pem")
        deadline = time.monotonic() + self.options.timeout
        with ThreadPoolExecutor(64) as executor:
            while pending:
                if time.monotonic() > deadline:
                    hosts = " ".join(worker.host for worker in pending[:20])
                    raise SystemExit(
                        f"error: {len(pending)} workers do not serve after {self.options.timeout} s: {hosts}"
                    )
                time.sleep(1)
                results = executor.map(lambda worker: is_serving(worker, context), pending)
                pending = [worker for worker, result in zip(pending, results) if not result]

    def import_tables(self, _: list[str]) -> None:
        """Imports the tables that the cluster lacks."""
        if self.is_driver:
            wait_for_processes([subprocess.Popen(self.build_driver_command("import"))])

    def run_workload(self, traffic_options: list[str]) -> None:
        """Runs the workload with the given options of "freight run". Writes NAME.txt and the record NAME.json.gz."""
        if not self.is_driver:
            return
        report_file = self.output_directory / f"{self.options.name}.txt"
        arguments = [f"--record={self.output_directory / self.options.name}.json.gz", *traffic_options]
        arguments.append(f"--check-share={self.options.check_share}")
        if self.options.phases:
            page_url = self.layout.list_nodes("worker")[0].http_url
            arguments += [f"--phases-url={page_url}", f"--tls-directory={SECRET_DIRECTORY}"]
        with report_file.open("w") as report:
            process = subprocess.Popen(self.build_driver_command("run", *arguments), stdout=report)
            process.wait()
        print(report_file.read_text(), end="")
        wait_for_processes([process])

    def run_sql(self, psql_arguments: list[str]) -> None:
        """Runs psql on the driver, with the given arguments."""
        if self.is_driver:
            wait_for_processes([subprocess.Popen(["psql", "--no-psqlrc", self.list_urls()[0], *psql_arguments])])

    def save_usage(self, _: list[str]) -> None:
        """Copies the samples of processor, network and disk use to the output directory, for summarize_usage.py."""
        label = (
            "worker" if self.workers else "+".join([node.name for node in self.daemons] + ["driver"] * self.is_driver)
        )
        samples = (self.data_directory / "usage.jsonl").read_bytes()
        (self.output_directory / f"usage-{self.index}-{label}.jsonl.gz").write_bytes(gzip.compress(samples))

    def profile_nodes(self, _: list[str]) -> None:
        """Starts async-profiler in the nodes. It writes NAME-NODE.collapsed when it ends."""
        for node in self.daemons:
            output_file = self.output_directory / f"{self.options.name}-{node.name}.collapsed"
            agent_options = f"start,{self.options.events},collapsed,timeout={self.options.seconds},file={output_file}"
            pid = self.find_process(node.name)
            if pid is None:
                raise SystemExit(f"error: {node.name} is not running")
            command = [self.java_home / "bin" / "jcmd", str(pid), "JVMTI.agent_load", self.options.library.resolve()]
            subprocess.run([*command, f'"{agent_options}"'], check=True)

    def stop_nodes(self, _: list[str]) -> None:
        """Stops the nodes, and keeps their data."""
        names = [node.name for node in self.daemons] + ["sampler"]
        for stop_signal in (signal.SIGTERM, signal.SIGKILL):
            for pid in filter(None, map(self.find_process, names)):
                os.kill(pid, stop_signal)
            deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
            while any(map(self.find_process, names)) and time.monotonic() < deadline:
                time.sleep(0.1)

    def build_benchmark_command(self, java_options: list[str], subcommand: str, *arguments: str) -> list[str]:
        return [
            str(self.java_home / "bin" / "java"),
            f"@{BUNDLE_DIRECTORY}/bin/jvm.options",
            *([] if subcommand == "run" else ["-XX:+UseParallelGC"]),
            *java_options,
            f"--class-path={BUNDLE_DIRECTORY}/benchmark/*",
            "io.nyala.benchmark.BenchmarkCommand",
            "freight",
            subcommand,
            *json.loads(self.data_options_file.read_text()),
            *arguments,
        ]

    def build_driver_command(self, subcommand: str, *arguments: str) -> list[str]:
        urls_file = self.data_directory / "urls"
        urls_file.touch(mode=0o600)
        urls_file.write_text("\n".join(self.list_urls()) + "\n")
        return self.build_benchmark_command(["-XX:MaxRAMPercentage=60"], subcommand, f"--urls={urls_file}", *arguments)

    def list_urls(self) -> list[str]:
        password = (SECRET_DIRECTORY / "admin-password").read_text().strip()
        return [
            f"postgresql://admin:{password}@{worker.host}:{worker.sql_port}/nyala?sslmode=require"
            for worker in self.layout.list_nodes("worker")
        ]

    def unpack_release(self, name: str) -> Path:
        """Returns the home of the release. A running node keeps its jars if the bundle gets a new archive of that name."""
        archive = BUNDLE_DIRECTORY / "releases" / f"{name}.tar.gz"
        if not archive.exists():
            raise SystemExit(f"error: release {name} has no archive {archive}")
        home = self.data_directory / "releases" / f"{name}-{archive.stat().st_size}-{int(archive.stat().st_mtime)}"
        if not (home / "complete").exists():
            home.mkdir(parents=True, exist_ok=True)
            subprocess.run(
                ["tar", "--extract", "--no-same-owner", f"--file={archive}", f"--directory={home}"], check=True
            )
            # The name of the AOT cache depends on the paths of the jars. The JVM accepts it at other paths.
            cache_path = read_library_variable(home, "find_jdk; find_build", "aot_cache")
            for cache_file in list(home.glob("cache-*.aot*")):
                cache_file.rename(cache_path + cache_file.name.partition(".aot")[2])
            (home / "complete").touch()
        return home

    def prepare_node(self, node: Node, worker_settings: list[str]) -> Path:
        """Creates the node's directory in the cluster unless it exists, and returns its configuration file."""
        directory = self.data_directory / "clusters" / (self.options.cluster or self.options.release) / node.name
        directory.mkdir(parents=True, exist_ok=True)
        settings = {
            "name": node.name,
            "bind-address": self.options.bind_address,
            "advertised-host": node.host,
            "port": node.port,
            "secret-file": SECRET_DIRECTORY / "secret",
            "tls-certificate-file": SECRET_DIRECTORY / "node.pem",
            "tls-key-file": SECRET_DIRECTORY / "node.key",
            "tls-authority-file": SECRET_DIRECTORY / "authority.pem",
        }
        is_new = not (directory / "state").exists()
        if node.role != "health":
            settings["health-address"] = self.layout.list_nodes("health")[0].address
            settings["catalog-addresses"] = ",".join(catalog.address for catalog in self.layout.list_nodes("catalog"))
            settings["data-directory"] = directory / "state"
        if node.role == "catalog" and is_new:
            settings |= {"bootstrap": "true", "admin-password-file": SECRET_DIRECTORY / "admin-password"}
            settings["bootstrap-workers"] = len(self.layout.list_nodes("worker"))
        if node.role == "worker":
            settings |= {"sql-port": node.sql_port, "rack": self.layout.get_rack(node)}
            settings["import-directory"] = directory / "import"
            settings |= dict(setting.split("=", 1) for setting in worker_settings)
            generated_directory = self.data_directory / "generated" / node.name
            if is_new and generated_directory.exists():
                # All clusters of a machine share the generated files, and their pages in memory.
                command = ["cp", "--recursive", "--link", "--no-target-directory"]
                subprocess.run([*command, generated_directory, directory / "import"], check=True)
        config_file = directory / "node.conf"
        config_file.write_text("".join(f"{key} = {value}\n" for key, value in settings.items()))
        return config_file

    def start_process(self, name: str, command: list[str | Path], environment: dict[str, str]) -> None:
        with (self.output_directory / f"{name}.log").open("ab") as log:
            process = subprocess.Popen(
                command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        (self.pid_directory / name).write_text(str(process.pid))

    def find_process(self, name: str) -> int | None:
        """Process ids are reused, so the command line must name the data directory."""
        try:
            pid = int((self.pid_directory / name).read_text())
            return pid if f"{self.data_directory}/".encode() in Path(f"/proc/{pid}/cmdline").read_bytes() else None
        except (FileNotFoundError, ProcessLookupError):
            return None


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument(
        "--hosts", type=Path, default=SECRET_DIRECTORY / "hosts", help="default: the list given to pack"
    )
    parser.add_argument("--machine-count", type=int, help="uses only this many lines of the host list")
    parser.add_argument("--base-port", type=int, default=7400, help="the first of three per node; default %(default)s")
    parser.add_argument("--bind-address", default="0.0.0.0", help="default %(default)s")
    parser.add_argument("machine", help="this machine's host in the list, or its index from 0")
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    subparsers = parser.add_subparsers(dest="step", required=True)
    steps = {}
    for name, function, has_arguments in (
        ("generate", Machine.generate_files, True),
        ("start", Machine.start_nodes, True),
        ("wait", Machine.wait_for_workers, False),
        ("import", Machine.import_tables, False),
        ("run", Machine.run_workload, True),
        ("sql", Machine.run_sql, True),
        ("usage", Machine.save_usage, False),
        ("profile", Machine.profile_nodes, False),
        ("stop", Machine.stop_nodes, False),
    ):
        steps[name] = subparsers.add_parser(name, help=function.__doc__, allow_abbrev=False)
        steps[name].set_defaults(function=function, has_arguments=has_arguments)
    steps["start"].add_argument("--release", default="current", help="a name given to pack; default %(default)s")
    steps["start"].add_argument("--cluster", help="names the data; a new name is a new cluster. Default: the release")
    steps["wait"].add_argument("--timeout", type=int, default=300, help="in seconds; default %(default)s")
    steps["run"].add_argument("--name", required=True)
    steps["run"].add_argument("--check-share", type=float, default=0.002, help="of the answers; default %(default)s")
    steps["run"].add_argument("--phases", action="store_true", help="also reports where the queries' time went")
    steps["profile"].add_argument("--name", required=True)
    steps["profile"].add_argument("--library", type=Path, required=True, help="libasyncProfiler.so")
    steps["profile"].add_argument("--seconds", type=int, default=20, help="default %(default)s")
    steps["profile"].add_argument("--events", default="event=itimer,interval=5ms,threads", help="default %(default)s")
    return parser


def main() -> None:
    parser = create_parser()
    options, arguments = parser.parse_known_args()
    if arguments and not options.has_arguments:
        parser.error(f"{options.step} takes no arguments {arguments}")
    if options.step == "start" and not all("=" in argument for argument in arguments):
        parser.error(f"the settings {arguments} are not all NAME=VALUE")
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    start_seconds = time.monotonic()
    options.function(Machine(options), arguments)
    elapsed_seconds = time.monotonic() - start_seconds
    if elapsed_seconds >= 1:
        print(f"{options.step} took {elapsed_seconds:.0f} s")


if __name__ == "__main__":
    main()
