#!/usr/bin/env python3
"""Runs a replay, and records where its machine's time and its node's requests' time go. tabulate.py reads the result."""

import argparse
import gzip
import hashlib
import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path

PERIOD_SECONDS = 5
TICK_MILLIS = 1000 / os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
REQUEST_FIELDS = ("status", "duration_ms", "admission_wait_ms", "main_wait_ms", "upstream_wait_ms", "client_wait_ms")


def measure_hash_rate() -> int:
    """Returns MB per CPU second of SHA-256, which tells slow processors from busy ones."""
    block = bytes(1 << 20)
    start_seconds = time.process_time()
    for _ in range(32):
        hashlib.sha256(block).digest()
    return round(32 * len(block) / 1e6 / (time.process_time() - start_seconds))


def read_machine_counters(interface: str) -> dict[str, float]:
    """See proc_stat(5) and the kernel's iostats.rst."""
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks = {"user": user + nice, "kernel": system + irq + softirq, "idle": idle, "iowait": iowait, "steal": steal}
    counters = {f"{name}_ms": count * TICK_MILLIS for name, count in ticks.items()}
    for name, file_name in (("received_kb", "rx_bytes"), ("sent_kb", "tx_bytes")):
        counters[name] = int(Path("/sys/class/net", interface, "statistics", file_name).read_text()) / 1e3
    for device in Path("/sys/block").glob("*/device"):
        fields = (device.parent / "stat").read_text().split()
        counters[f"read_kb/{device.parent.name}"] = int(fields[2]) * SECTOR_BYTES / 1e3
        counters[f"written_kb/{device.parent.name}"] = int(fields[6]) * SECTOR_BYTES / 1e3
        counters[f"disk_busy_ms/{device.parent.name}"] = int(fields[9])
    return counters


def read_process_counters(name: str, process_id: int, children_name: str | None = None) -> dict[str, float]:
    """The key has the process id, since a node that restarts counts from zero."""
    try:
        fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return {}
    counters = {f"{name}_ms/{process_id}": (int(fields[11]) + int(fields[12])) * TICK_MILLIS}
    if children_name:
        counters[f"{children_name}_ms/{process_id}"] = (int(fields[13]) + int(fields[14])) * TICK_MILLIS
    return counters


def find_inspectors(replay_id: int) -> list[int]:
    """Returns the replay's children that hash and delete files. The first job starts them."""
    command = ["pgrep", "--parent", str(replay_id), "--exact", "piton-inspect"]
    return [int(line) for line in subprocess.run(command, capture_output=True, check=False).stdout.split()]


def read_counters(interface: str, pid_file: Path, replay_id: int, ids_by_name: dict[str, list[int]]) -> dict[str, float]:
    counters = read_machine_counters(interface) | read_process_counters("simulator", replay_id, "jobs")
    try:
        counters |= read_process_counters("node", int(pid_file.read_text()))
    except (FileNotFoundError, ValueError):
        pass  # The node is down.
    for name, process_ids in ids_by_name.items():
        for process_id in process_ids:
            counters |= read_process_counters(name, process_id)
    return counters


def subtract_counters(current: dict[str, float], previous: dict[str, float]) -> dict[str, int]:
    differences: dict[str, int] = {}
    for key, value in current.items():
        name = key.partition("/")[0]
        differences[name] = differences.get(name, 0) + round(value - previous.get(key, 0))
    return differences


def list_requests(log: Path, start_seconds: int) -> Iterator[list[int | str]]:
    """Yields each request's start in ms, endpoint and sent kB, and then REQUEST_FIELDS."""
    with log.open(errors="replace") as lines:
        for line in lines:
            if line.startswith("{") and '"duration_ms"' in line and line.endswith("}\n"):
                request = json.loads(line)
                end_seconds = datetime.fromisoformat(request["time"]).timestamp()
                start_millis = round((end_seconds - start_seconds) * 1000) - request["duration_ms"]
                if start_millis >= 0:
                    values = [request.get(field, 0) for field in REQUEST_FIELDS]
                    yield [start_millis, request["endpoint"], request["sent_bytes"] // 1000, *values]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--node", required=True)
    parser.add_argument("--start", type=int, required=True, help="the replay's start, in seconds since the epoch")
    parser.add_argument("--pid-file", type=Path, required=True)
    parser.add_argument("--log", type=Path, required=True)
    parser.add_argument("--interface", required=True)
    parser.add_argument("--tunnel-ids", type=int, nargs="*", default=[], help="processes that carry the network")
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()

    hash_rate = measure_hash_rate()
    replay = subprocess.Popen(options.command)
    samples: list[dict[str, int]] = []
    previous: dict[str, float] | None = None
    ids_by_name = {"tunnel": options.tunnel_ids, "inspector": []}
    due_seconds = options.start
    while True:
        try:
            replay.wait(max(0, due_seconds - time.time()))
            break
        except subprocess.TimeoutExpired:
            if options.node.startswith("host") and not ids_by_name["inspector"]:
                ids_by_name["inspector"] = find_inspectors(replay.pid)
            current = read_counters(options.interface, options.pid_file, replay.pid, ids_by_name)
            if previous is not None:
                samples.append(subtract_counters(current, previous))
            previous = current
            due_seconds += PERIOD_SECONDS
    with gzip.open(options.output, "wt") as output:
        json.dump(
            {
                "node": options.node,
                "core_count": os.cpu_count(),
                "hash_mb_per_second": hash_rate,
                "period_seconds": PERIOD_SECONDS,
                "samples": samples,
                # Columns compress better than rows.
                "request_columns": list(zip(*list_requests(options.log, options.start))),
            },
            output,
            separators=(",", ":"),
        )
    return replay.returncode


if __name__ == "__main__":
    sys.exit(main())
