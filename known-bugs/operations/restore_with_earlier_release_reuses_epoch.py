#!/usr/bin/env python3
"""P159: a restored cluster has a new epoch.

Trigger: one of three stores runs the release 0.3.0 that PITON_EARLIER_EXECUTABLE names. The stores are restored twice into
one deployment, and lose `restored-epochs` in between.
Expected: the second restore is rejected, or has another Piton-Epoch.
Actual: both histories have the same epoch.
Control: every store runs this release.
"""

import contextlib
import http.client
import os
import shutil
import signal
from pathlib import Path

from deployment_harness import Deployment, Sandbox, SetupError, expect, run_check

STORES = ["store-0", "store-1", "store-2"]


def read_epoch(deployment: Deployment) -> str | None:
    connection = http.client.HTTPConnection(deployment.get_url().removeprefix("http://"), timeout=20)
    with contextlib.closing(connection):
        connection.request("GET", "/v1/status", headers={"Authorization": f"Bearer {deployment.token}"})
        return connection.getresponse().getheader("Piton-Epoch")


def check_epochs(sandbox: Sandbox, is_control: bool) -> str:
    if "PITON_EARLIER_EXECUTABLE" not in os.environ:
        raise SetupError("PITON_EARLIER_EXECUTABLE does not name the bin/piton of release 0.3.0")
    earlier_executable = Path(os.environ["PITON_EARLIER_EXECUTABLE"])
    deployment = Deployment(sandbox, STORES)
    deployment.executable = earlier_executable
    deployment.install_and_start()
    deployment.land_files({"kept": b"1"})
    backup_directory = sandbox.directory / "backup"
    deployment.run_client("backup", backup_directory)
    deployment.executable = sandbox.executable
    deployment.prepare_restore()
    deployment.token = deployment.issue_token()
    epochs = []
    for round_index in range(2):
        executables = {name: earlier_executable if name == STORES[0] and not is_control else sandbox.executable for name in STORES}
        for name, executable in executables.items():
            deployment.run_client("restore", backup_directory, "--config", deployment.get_config_file(name), executable=executable)
        for name, executable in executables.items():
            deployment.start_nodes(name, executable=executable)
        deployment.wait_until_serving()
        deployment.land_files({"lost": str(round_index).encode()})
        epochs.append(read_epoch(deployment))
        deployment.stop_nodes(signal_number=signal.SIGKILL)
        for name in STORES:
            shutil.rmtree(deployment.get_data_directory(name))
            deployment.get_config_file(name).with_name("restored-epochs").unlink(missing_ok=True)
            shutil.rmtree(deployment.get_config_file(name).with_name("started-epochs"), ignore_errors=True)
    expect(epochs[0] != epochs[1], f"two histories have epoch={epochs[0]}")
    return f"the restores have epochs={epochs}"


if __name__ == "__main__":
    run_check(check_epochs)
