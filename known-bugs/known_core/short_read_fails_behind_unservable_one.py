#!/usr/bin/env python3
"""P48: in an outage, reads at a changeset id work if a reachable cache has the objects.

Trigger: the region is cut off from the central tier, and holds every file of an earlier changeset but one. One job retries that
file at a cold host. Other jobs read the other files of that changeset there, with a timeout of 1 s.
Expected: those reads get 200.
Actual: the first get 503.
Control: the job retries an unknown changeset instead.
"""

import asyncio
import collections
import contextlib
import re
import resource
import time
from concurrent.futures import ThreadPoolExecutor

from store_cluster import CheckFailure, SetupError, StoreCluster, run_script, wait_until
from tiered_cluster import HOST_JAVA_OPTIONS, TieredCluster

JOB_COUNT = 1
FILE_COUNT = 20
FLOOD_S = 12
FIRST_READ_S = 0.05
TIMEOUT_HEADER = {"Piton-Timeout": "1000"}


async def flood_host(port: int, request: bytes, status_counts: collections.Counter[int]) -> None:
    async def run_job(delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        while True:
            with contextlib.suppress(OSError, IndexError, EOFError):
                reader, writer = await asyncio.open_connection("127.0.0.1", port)
                with contextlib.closing(writer):
                    while True:
                        writer.write(request)
                        head = await reader.readuntil(b"\r\n\r\n")
                        await reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", head)[1]))
                        status_counts[int(head.split()[1])] += 1
                        await asyncio.sleep(1)
            await asyncio.sleep(1)

    await asyncio.wait([asyncio.create_task(run_job(index / JOB_COUNT * 2)) for index in range(JOB_COUNT)], timeout=FLOOD_S)


def check_reads(cluster: StoreCluster, is_control: bool) -> str:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    tiers = TieredCluster(cluster, {"central-0": 0, "region-1": 1, "host-1": 1})

    def start_node(name: str, environment: dict[str, str]) -> None:
        cluster.start_node(name, environment)
        wait_until(lambda: cluster.send_request(name, "GET", "/v1/main").status == 200, 90, f"main at {name}")

    start_node("store-0", {})
    token = cluster.issue_token("ci")
    paths = [f"directory-{index}/file.txt" for index in range(FILE_COUNT)]
    revisions = []
    for version in range(3):
        files = [{"path": path, "content": f"{path} {version}\n"} for path in [*paths, "uncached/file.txt"]]
        change = cluster.create_change(cluster.read_main("store-0")["changeset"], files)
        revisions.append(cluster.require_json("store-0", "POST", "/v1/land", change)["changeset"])
    start_node("central-0", {})
    start_node("region-1", {})
    start_node("host-1", {"PITON_JAVA_OPTIONS": HOST_JAVA_OPTIONS})

    def read_file(name: str, path: str):
        start_time = time.monotonic()
        target = f"/v1/file?rev={revisions[0]}&path={path}"
        response = cluster.send_request(name, "GET", target, headers={"Authorization": f"Bearer {token}", **(TIMEOUT_HEADER if name == "host-1" else {})})
        return response, time.monotonic() - start_time

    if any(read_file("region-1", path)[0].status != 200 for path in paths):
        raise SetupError("the region cache did not serve every file")
    tiers.links["region-1", "central-0"].is_cut = True
    request = f"GET /v1/file?rev={'1' * 64 if is_control else revisions[0]}&path=uncached/file.txt HTTP/1.1\r\nHost: localhost\r\n"
    request += f"Authorization: Bearer {token}\r\n\r\n"
    flood_counts: collections.Counter[int] = collections.Counter()
    with ThreadPoolExecutor(1 + FILE_COUNT) as executor:
        executor.submit(asyncio.run, flood_host(cluster.ports["host-1"]["http"], request.encode(), flood_counts))
        time.sleep(FIRST_READ_S)
        reads = []
        for path in paths:
            reads.append(executor.submit(read_file, "host-1", path))
            time.sleep(0.5)
    results = [read.result() for read in reads]
    if any(read_file("region-1", path)[0].status != 200 for path in paths):
        raise SetupError("the region cache no longer serves every file")
    read_counts = collections.Counter(response.status for response, _ in results)
    summary = f"servable reads had statuses={dict(read_counts)}, and the retries statuses={dict(flood_counts)}"
    if set(read_counts) != {200}:
        raise CheckFailure(summary)
    return summary


if __name__ == "__main__":
    run_script(check_reads)
