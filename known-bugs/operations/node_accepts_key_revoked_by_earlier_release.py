#!/usr/bin/env python3
"""P151: a revoked token gets 401.

Trigger: the release 0.4.0 that PITON_EARLIER_EXECUTABLE names revokes a key. Then a host gets its files from a copy of the whole
deployment that precedes the rotation.
Expected: the host rejects the revoked token.
Actual: it serves main.
Control: this release revokes the key.
"""

import os
import shutil
from pathlib import Path

from deployment_harness import Deployment, Sandbox, SetupError, expect, run_check, wait_until


def check_revocation(sandbox: Sandbox, is_control: bool) -> str:
    if "PITON_EARLIER_EXECUTABLE" not in os.environ:
        raise SetupError("PITON_EARLIER_EXECUTABLE does not name the bin/piton of release 0.4.0")
    executable = sandbox.executable if is_control else Path(os.environ["PITON_EARLIER_EXECUTABLE"])
    deployment = Deployment(sandbox, ["store-0", "central-0", "region-0", "host-0"])
    deployment.install_and_start()
    old_directory = shutil.copytree(deployment.output_directory, sandbox.directory / "old")
    for command in ("rotate", "revoke"):
        sandbox.run_piton("token", command, deployment.output_directory, executable=executable)
    deployment.copy_node_directories()
    if not wait_until(lambda: deployment.send_request("GET", "/v1/main")[0] == 401, 10):
        raise SetupError("the host did not reject the revoked token")
    deployment.stop_nodes("host-0")
    shutil.rmtree(deployment.get_data_directory("host-0"))
    deployment.output_directory = old_directory
    deployment.run_deploy()
    deployment.copy_node_directories("host-0")
    deployment.start_nodes("host-0")
    deployment.wait_until_healthy("host-0")
    status = deployment.send_request("GET", "/v1/main")[0]
    expect(status == 401, f"the revoked token got status {status}")
    return "the revoked token got status 401"


if __name__ == "__main__":
    run_check(check_revocation)
