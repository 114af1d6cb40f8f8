#!/usr/bin/env python3
"""The old machine of a replaced only voter returns, and serves a main without an acknowledged land.

Promises: P3 and P7.

Trigger: the machine of a single store is paused. A new one starts from a copy of its disk, at other addresses, and acknowledges a
land. The old machine resumes.

Expected: every read of main includes the land, or fails explicitly.
Actual: the old machine serves the earlier main. No peer exists that could fence it.

With --control the old machine is killed, and main is read from the new one.
"""

import re
import shutil
import signal

from store_cluster import CheckFailure, StoreCluster, allocate_ports, run_script

STORE = "store-0"


def check_main(cluster: StoreCluster, is_control: bool) -> str:
    cluster.start_stores(1)
    cluster.land_file(STORE, "first.txt", "first\n")
    old_process = cluster.processes.pop(STORE)
    cluster.cleanups.callback(old_process.wait)
    cluster.cleanups.callback(old_process.kill)
    old_process.send_signal(signal.SIGKILL if is_control else signal.SIGSTOP)

    shutil.copytree(cluster.get_data_directory(STORE), cluster.directory / "new-disk")
    config_file = cluster.get_config_file(STORE)
    config = config_file.read_text()
    old_ports = sorted({int(port) for port in re.findall(r"127\.0\.0\.1:(\d+)", config)})
    new_ports = dict(zip(old_ports, allocate_ports(len(old_ports))))
    config = re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda match: str(new_ports[int(match[0])]), config)
    config_file.write_text(re.sub(r"data_directory = .*", f'data_directory = "{cluster.directory}/new-disk"', config))
    old_port = cluster.ports[STORE]["http"]
    cluster.ports[STORE]["http"] = new_ports[old_port]
    cluster.start_node(STORE)
    cluster.wait_until_ready([STORE])
    landed = cluster.land_file(STORE, "second.txt", "second\n")

    if not is_control:
        old_process.send_signal(signal.SIGCONT)
        cluster.ports[STORE]["http"] = old_port
    response = cluster.send_request(STORE, "GET", "/v1/main")
    if response.status == 200 and response.parse_json()["changeset"] != landed["changeset"]:
        raise CheckFailure(f"{landed} was acknowledged, but GET /v1/main gives {response}")
    return "no read of main lacked the acknowledged land"


if __name__ == "__main__":
    run_script(check_main)
