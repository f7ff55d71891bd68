#!/usr/bin/env python3
"""Usage: summarize_usage.py DIRECTORY... Prints the machines' use in each run, from their collected output directories."""

import gzip
import json
import os
import statistics
import sys
from collections import Counter
from pathlib import Path

from sample_usage import STATE_NAMES


def find_files(pattern: str) -> list[Path]:
    """Of several files with one name, the last directory's counts."""
    paths = {path.name: path for directory in sys.argv[1:] for path in Path(directory).rglob(pattern)}
    return sorted(paths.values(), key=lambda path: path.name)


def measure_machine(usage_file: Path, start_time: float, end_time: float) -> dict[str, float]:
    """Returns percentages of the machine's processors, and other counters per second. Empty without samples."""
    samples = [json.loads(line) for line in gzip.decompress(usage_file.read_bytes()).splitlines()]
    samples = [sample for sample in samples if start_time <= sample["start"] and sample["end"] <= end_time]
    if not samples:
        return {}
    totals = sum((Counter(sample["increases"]) for sample in samples), Counter())
    seconds = sum(sample["end"] - sample["start"] for sample in samples)
    tick_count = sum(totals[name] for name in STATE_NAMES)
    totals["outside the JVM"] = tick_count - sum(totals[name] for name in ("idle", "iowait", "steal", "JVM"))
    figures = {"JVM cpu seconds/s": totals["JVM"] / os.sysconf("SC_CLK_TCK") / seconds}
    for name, value in totals.items():
        if name.startswith("bytes"):
            figures[name.replace("bytes", "MB/s")] = value / seconds / 1e6
        elif name.startswith("packets"):
            figures[name.replace("packets", "packets/s")] = value / seconds
        else:
            figures[f"% {name}"] = 100 * value / tick_count
    return figures


def print_run(record_file: Path, usage_files: list[Path]) -> None:
    record = json.loads(gzip.decompress(record_file.read_bytes()))
    queries = [query for query in record["queries"] if query["arrivalSeconds"] >= record["warmupSeconds"]]
    seconds = max(query["arrivalSeconds"] for query in queries) - record["warmupSeconds"]
    start_time = record["startEpochMillis"] / 1000 + record["warmupSeconds"]
    print(f"{record_file.name}: rate {record['rate']:.0f}, {len(queries)} queries in {seconds:.0f} s")
    workers = {}
    for usage_file in usage_files:
        _, index, label = usage_file.name.removesuffix(".jsonl.gz").split("-", 2)
        figures = measure_machine(usage_file, start_time, start_time + seconds)
        if label != "worker":
            print(f"  {label}:", ", ".join(f"{name} {value:.1f}" for name, value in figures.items() if value >= 1))
        elif figures:
            workers[index] = figures
    processor_seconds = seconds * sum(figures["JVM cpu seconds/s"] for figures in workers.values())
    print(f"  {len(workers)} worker machines, JVM cpu ms/query {1000 * processor_seconds / len(queries):.1f}")
    print(f"  {'':32} {'mean':>9} {'median':>9} {'maximum':>9}  on machine")
    for name in sorted({name for figures in workers.values() for name in figures}):
        values = {index: figures.get(name, 0) for index, figures in workers.items()}
        mean, median = statistics.mean(values.values()), statistics.median(values.values())
        index = max(values, key=values.__getitem__)
        if mean >= 0.1 or values[index] >= 3:
            print(f"  {name:32} {mean:9.1f} {median:9.1f} {values[index]:9.1f}  {index}")


def main() -> None:
    usage_files, record_files = find_files("usage-*.jsonl.gz"), find_files("*.json.gz")
    if not usage_files or not record_files:
        raise SystemExit(f"error: found {len(usage_files)} usage files and {len(record_files)} records\n{__doc__}")
    for record_file in record_files:
        print_run(record_file, usage_files)


if __name__ == "__main__":
    main()
