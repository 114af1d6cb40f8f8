#!/usr/bin/env python3
"""During an outage, one subject's unservable misses make its reads of files that the region holds fail with 503.

Promises: P9 and P48 (reads at known ids keep working if a reachable cache has the objects). guarantees.md (Limits) admits it (P49).

Trigger: the region is cut off from the central tier. 9,000 jobs with one token each read a new unknown changeset
again and again, at one host with a heap of 256 MiB. Other jobs with that token read files at the earlier tip, which only the region cache holds.

Expected: those files are served.
Actual: the unservable misses fill the memory for waiting misses, and some of the reads get 503, or 429 if the flood saturates the processors.
Needs store_cluster.py and tiered_cluster.py of known_core on PYTHONPATH.

With --control the flood uses another subject's token.
"""

import asyncio
import collections
import contextlib
import os
import resource
import time
from concurrent.futures import ThreadPoolExecutor

from store_cluster import CheckFailure, SetupError, StoreCluster, run_script
from tiered_cluster import TieredCluster

JOB_COUNT = 9000
FILE_COUNT = 20
FLOOD_S = 24
FIRST_READ_S = 10


async def flood_host(port: int, request: bytes, status_counts: collections.Counter[int]) -> None:
    async def run_job(delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        while True:
            with contextlib.suppress(OSError, IndexError):
                reader, writer = await asyncio.open_connection("127.0.0.1", port)
                with contextlib.closing(writer):
                    writer.write(request.replace(b"CHANGESET", os.urandom(32).hex().encode()))
                    status_counts[int((await reader.read()).split()[1])] += 1
            await asyncio.sleep(1)

    await asyncio.wait([asyncio.create_task(run_job(index / JOB_COUNT * 2)) for index in range(JOB_COUNT)], timeout=FLOOD_S)


def check_reads(cluster: StoreCluster, is_control: bool) -> str:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    tiers = TieredCluster(cluster, {"central-0": 0, "region-1": 1, "host-1": 1})
    tiers.start_nodes()
    job_token = cluster.issue_token("ci")
    flood_token = cluster.issue_token("other") if is_control else job_token
    files = [{"path": f"directory-{index}/file.txt", "content": f"{index}\n"} for index in range(FILE_COUNT)]
    change = cluster.create_change(cluster.read_main("store-0")["changeset"], files)
    tip = cluster.require_json("store-0", "POST", "/v1/land", change)["changeset"]

    def read_file(name: str, index: int) -> int:
        path = f"/v1/file?rev={tip}&path={files[index]['path']}"
        return cluster.send_request(name, "GET", path, headers={"Authorization": f"Bearer {job_token}"}).status

    if any(read_file("region-1", index) != 200 for index in range(FILE_COUNT)):
        raise SetupError("the region cache did not serve every file")
    tiers.links["region-1", "central-0"].is_cut = True
    request = "GET /v1/file?rev=CHANGESET&path=later.txt HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"
    request += f"Authorization: Bearer {flood_token}\r\n\r\n"

    flood_counts: collections.Counter[int] = collections.Counter()
    with ThreadPoolExecutor(1 + FILE_COUNT) as executor:
        executor.submit(asyncio.run, flood_host(cluster.ports["host-1"]["http"], request.encode(), flood_counts))
        time.sleep(FIRST_READ_S)
        reads = []
        for index in range(FILE_COUNT):
            reads.append(executor.submit(read_file, "host-1", index))
            time.sleep(0.5)
    read_counts = collections.Counter(read.result() for read in reads)
    summary = f"reads at the known id had statuses={dict(read_counts)}, and the flood statuses={dict(flood_counts)}"
    if set(read_counts) != {200}:
        raise CheckFailure(summary)
    return summary


if __name__ == "__main__":
    run_script(check_reads)
