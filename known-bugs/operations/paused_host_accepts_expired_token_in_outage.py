#!/usr/bin/env python3
"""P151: an expired token gets 401.

Trigger: the host's machine is paused for 30 s (all its clocks stop), and its wall clock stays behind.
During the pause a token expires.
The region cache is down afterwards, and the host's process runs on. The token reads a cached file by id, 15 s after the pause.
Expected: 401, or 503, since the token has expired.
Actual: 200.
Control: the wall clock is right afterwards. Needs cc.
"""

import signal
import time

from clock_harness import BOOT, MONOTONIC, WALL, FaultyClock, start_node
from deployment_harness import Deployment, Sandbox, SetupError, expect, run_check


def check_expiry(sandbox: Sandbox, is_control: bool) -> str:
    deployment = Deployment(sandbox, ["store-0", "central-0", "region-0", "host-0"])
    deployment.run_deploy()
    deployment.copy_node_directories()
    clock = FaultyClock(deployment, "host-0")
    deployment.start_nodes("store-0", "central-0", "region-0")
    deployment.token = deployment.issue_token()
    deployment.wait_until_healthy()
    deployment.request_json("GET", "/v1/main", node="region-0")
    start_node(deployment, "host-0", clock.environment)
    deployment.wait_until_serving()
    revision = deployment.land_files({"secret": b"cached"})["changeset"]
    for _ in range(6):
        deployment.send_request("GET", "/v1/file", path="secret", rev=revision)
        time.sleep(1)
    headers = {"Authorization": "Bearer " + deployment.issue_token("--subject", "ci", "--expires-in", "25s")}
    host = deployment.processes["host-0"]
    host.send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    start_time = time.monotonic()
    time.sleep(30)
    if deployment.send_request("GET", "/v1/main", node="store-0", headers=headers)[0] != 401:
        raise SetupError("the store accepts the token")
    deployment.stop_nodes("region-0", signal_number=signal.SIGKILL)
    duration_s = time.monotonic() - start_time
    for position in [MONOTONIC, BOOT] if is_control else [MONOTONIC, BOOT, WALL]:
        clock.add_offset(position, -duration_s)
    host.send_signal(signal.SIGCONT)
    time.sleep(15)
    status, body = deployment.send_request("GET", "/v1/file", headers=headers, path="secret", rev=revision)
    expect(status != 200, f"the expired token got status=200 and body={body}")
    return f"the expired token got status={status}"


if __name__ == "__main__":
    run_check(check_expiry)
