"""Usage: sample_usage.py PID_DIRECTORY OUTPUT_FILE. Appends what this machine and its nodes have used, as JSON lines."""

import json
import re
import sys
import time
from collections import Counter
from pathlib import Path

INTERVAL_SECONDS = 5
STATE_NAMES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def read_ticks(directory: Path) -> tuple[str, int]:
    """Returns the name without its number, and the processor ticks, of a process or thread in /proc."""
    head, _, tail = (directory / "stat").read_text().rpartition(")")
    fields = tail.split()
    return re.sub(r"[-#]\d.*|-$", "", head.partition("(")[2]), int(fields[11]) + int(fields[12])


def read_counters(pid_directory: Path) -> dict[tuple[str, Path | None], int]:
    """Returns counters that only grow, by name and, for those of a process or thread, its directory in /proc."""
    counters: dict[tuple[str, Path | None], int] = {}
    for pid_file in pid_directory.glob("*-*"):
        process = Path("/proc") / pid_file.read_text()
        try:
            directories = [process, *(process / "task").iterdir()]
        except OSError:
            continue
        for directory in directories:
            try:
                name, ticks = read_ticks(directory)
            except OSError:
                continue
            counters[f"thread {name}" if directory != process else "JVM", directory] = ticks
    for name, ticks in zip(STATE_NAMES, Path("/proc/stat").read_text().split()[1:]):
        counters[name, None] = int(ticks)
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, *fields = line.replace(":", " ").split()
        counters[f"bytes sent on {interface}", None] = int(fields[8])
        counters[f"packets sent on {interface}", None] = int(fields[9])
    memory = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    counters["bytes read from disk", None] = 1024 * int(memory["pgpgin"])
    counters["bytes written to disk", None] = 1024 * int(memory["pgpgout"])
    return counters


def main() -> None:
    pid_directory, output_file = map(Path, sys.argv[1:])
    previous_counters, previous_time = read_counters(pid_directory), time.time()
    while True:
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)
        counters, now = read_counters(pid_directory), time.time()
        increases: Counter[str] = Counter()
        for key, value in counters.items():
            increases[key[0]] += value - previous_counters.get(key, 0)
        with output_file.open("a") as output:
            print(json.dumps({"start": previous_time, "end": now, "increases": +increases}), file=output)
        previous_counters, previous_time = counters, now


if __name__ == "__main__":
    main()
