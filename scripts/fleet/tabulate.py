#!/usr/bin/env python3
"""Prints, as Markdown tables, where the time of a period of a fleet's run went. It reads the output of measure.py."""

import argparse
import gzip
import json
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import mean

SMALL_RESPONSE_KB = 5000
MIN_REQUEST_COUNT = 20
CPU_STATES = ("user_ms", "kernel_ms", "iowait_ms", "steal_ms", "idle_ms")
PROCESSES = ("node_ms", "jobs_ms", "simulator_ms", "inspector_ms", "tunnel_ms")
TRANSFERS = ("received_kb", "sent_kb", "read_kb", "written_kb")


@dataclass(frozen=True, slots=True)
class Request:
    node: str
    start_millis: int
    endpoint: str
    sent_kb: int
    status: int
    duration_millis: int
    wait_millis: tuple[int, ...]

    def get_kind(self) -> str:
        name = self.endpoint.rpartition("/")[2].rpartition("command-2-")[2]
        return f"{get_tier(self.node)} {name}{', over 5 MB' if self.sent_kb > SMALL_RESPONSE_KB else ''}"


@dataclass(frozen=True)
class Machine:
    node: str
    core_count: int
    hash_rate: int
    duration_seconds: int
    counters: Counter[str]
    requests: list[Request]

    def get_percent(self, *names: str) -> float:
        """Returns a share of all cores' time."""
        return 100 * sum(self.counters[name] for name in names) / sum(self.counters[name] for name in CPU_STATES)

    def get_busy_percent(self) -> float:
        return self.get_percent("user_ms", "kernel_ms")


def get_tier(node: str) -> str:
    return node.partition("-")[0]


def read_machine(file: Path, start_seconds: int, end_seconds: int) -> Machine:
    with gzip.open(file, "rt") as text:
        record = json.load(text)
    period = record["period_seconds"]
    samples = record["samples"][start_seconds // period : end_seconds // period]
    counters: Counter[str] = Counter()
    for sample in samples:
        counters.update(sample)
    requests = [
        Request(record["node"], start_millis, endpoint, sent_kb, status, duration_millis, tuple(waits))
        for start_millis, endpoint, sent_kb, status, duration_millis, *waits in zip(*record["request_columns"])
        if start_seconds * 1000 <= start_millis < end_seconds * 1000
    ]
    return Machine(
        record["node"], record["core_count"], record["hash_mb_per_second"], len(samples) * period, counters, requests
    )


def format_quantiles(values: Iterable[float], *fractions: float) -> str:
    ordered = sorted(values)
    return "; ".join(f"{ordered[min(len(ordered) - 1, int(fraction * len(ordered)))]:.0f}" for fraction in fractions)


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for row in (header, ["---"] * len(header), *rows):
        print("| " + " | ".join(f"{cell:.0f}" if isinstance(cell, float) else str(cell) for cell in row) + " |")
    print()


def print_machines(machines: list[Machine]) -> None:
    by_tier: dict[str, list[Machine]] = defaultdict(list)
    for machine in machines:
        by_tier[get_tier(machine.node)].append(machine)
    print_table(
        (
            "Tier",
            "Machines × cores",
            "Busy %: p50; p90; max",
            "User; kernel; I/O wait; steal; idle %",
            "Node; jobs; simulator; inspector; tunnel %",
            "MB/s: in; out; read; written",
            "SHA-256 MB/s: min; p50; max",
        ),
        (
            (
                tier,
                f"{len(members)} × {members[0].core_count}",
                format_quantiles((machine.get_busy_percent() for machine in members), 0.5, 0.9, 1),
                *(
                    "; ".join(f"{mean(machine.get_percent(name) for machine in members):.0f}" for name in names)
                    for names in (CPU_STATES, PROCESSES)
                ),
                "; ".join(
                    f"{mean(machine.counters[name] / machine.duration_seconds / 1e3 for machine in members):.1f}"
                    for name in TRANSFERS
                ),
                format_quantiles((machine.hash_rate for machine in members), 0, 0.5, 1),
            )
            for tier, members in sorted(by_tier.items())
        ),
    )


def format_waits(requests: list[Request]) -> str:
    waits = [mean(column) for column in zip(*(request.wait_millis for request in requests))]
    rest = mean(request.duration_millis for request in requests) - sum(waits)
    return "; ".join(f"{millis:.0f}" for millis in (*waits, rest))


def print_requests(machines: list[Machine]) -> None:
    by_node = {machine.node: machine for machine in machines}
    by_kind: dict[str, list[Request]] = defaultdict(list)
    for machine in machines:
        for request in machine.requests:
            by_kind[request.get_kind()].append(request)
    rows: list[Sequence[object]] = []
    for kind, requests in sorted(by_kind.items()):
        if len(requests) < MIN_REQUEST_COUNT:
            continue
        requests.sort(key=lambda request: request.duration_millis)
        slowest = requests[len(requests) * 99 // 100 :]
        node_counts = Counter(request.node for request in slowest)
        worst_node_count = max(1, len({request.node for request in requests}) // 20)
        rows.append(
            (
                kind,
                f"{len(requests)}; {sum(request.status == 429 or request.status >= 499 for request in requests)}",
                format_quantiles((request.duration_millis for request in requests), 0.5, 0.9, 0.99, 1),
                format_waits(requests[: len(requests) * 9 // 10]),
                format_waits(slowest),
                "; ".join(f"{mean(request.sent_kb for request in part):.0f}" for part in (requests, slowest)),
                100 * sum(count for _, count in node_counts.most_common(worst_node_count)) / len(slowest),
                float(mean(by_node[request.node].get_busy_percent() for request in slowest)),
            )
        )
    print_table(
        (
            "Request",
            "Count; failed",
            "ms: p50; p90; p99; max",
            "Up to p90, mean ms: admission; main; upstream; client; the rest",
            "The same, slowest 1%",
            "kB: all; slowest 1%",
            "Slowest 1% on the worst 5% of machines, %",
            "Their machines' busy %",
        ),
        rows,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="searched for *.timing.gz")
    parser.add_argument("start_seconds", type=int, help="from the start of the trace")
    parser.add_argument("end_seconds", type=int)
    options = parser.parse_args()
    machines = [
        read_machine(file, options.start_seconds, options.end_seconds)
        for file in options.directory.rglob("*.timing.gz")
    ]
    machines = [machine for machine in machines if machine.duration_seconds]
    if not machines:
        parser.error(f"directory={options.directory} has no sample in that period")
    print_machines(machines)
    print_requests(machines)


if __name__ == "__main__":
    main()
