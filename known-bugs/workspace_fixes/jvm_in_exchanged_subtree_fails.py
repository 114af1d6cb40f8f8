#!/usr/bin/env python3
"""A command in its own JVM fails if a checkout exchanges its working directory while that JVM starts.

Promise: P107; P124; workspaces.md, "One whose working directory an exchange has displaced acts on the same path".
Trigger: `PITON_DAEMON=off piton status` with PITON_JAVA_OPTIONS in a subdirectory, beside checkouts that change that subdirectory.
Expected: every command exits 0.
Actual: most exit 1 with "Could not determine current working directory" or a LinkageError.
Control: the commands run in the daemon.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from lead_harness import Cluster, require, run_command, run_script

COMMAND_COUNT = 20


def check_behavior(cluster: Cluster, has_trigger: bool) -> str:
    revisions = [cluster.land_files({"service/a": content, "service/b": content}) for content in (b"1\n", b"2\n")]
    workspace = cluster.create_workspace()
    is_finished = threading.Event()

    def repeat_checkouts() -> None:
        while not is_finished.is_set():
            for revision in revisions:
                cluster.run_piton("checkout", workspace, "--rev", revision)

    environment = {"PITON_DAEMON": "off", "PITON_JAVA_OPTIONS": "-Xmx1g"} if has_trigger else {}
    with ThreadPoolExecutor(1) as executor:
        checkouts = executor.submit(repeat_checkouts)
        try:
            results = [run_command(cluster, workspace / "service", "status", environment=environment) for _ in range(COMMAND_COUNT)]
        finally:
            is_finished.set()
        checkouts.result()
    errors = [result.stderr[:130] for result in results if result.returncode != 0]
    require(not errors, f"{len(errors)} of {COMMAND_COUNT} commands failed: {errors[:1]}")
    return f"{COMMAND_COUNT} commands exited 0"


if __name__ == "__main__":
    run_script(check_behavior)
