#!/usr/bin/env python3
"""The request of a killed `piton commit` lists a second draft if it arrives after an edit and the rerun.

Trigger: a proxy holds the first request until the rerun has ended.
Expected: one open draft. Actual: two, of different changes.
"""

import os
import subprocess
import sys
import threading
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from fault_proxy import start_proxy
from report_harness import Cluster, expect_equal, run_check, write_files

TIMEOUT_S = 60


def check_rerun(cluster: Cluster) -> str:
    workspace = cluster.create_workspace()
    write_files(workspace, {"file": b"first\n"})
    received, released, completed = threading.Event(), threading.Event(), threading.Event()

    def hold_request(target: str) -> bool:
        if target.endswith("/create-draft"):
            received.set()
            released.wait(TIMEOUT_S)
        return False

    with start_proxy(cluster.url) as proxy:
        proxy.drops_request = hold_request
        proxy.drops_response = lambda target: target.endswith("/create-draft") and completed.set()
        environment = {**os.environ, **cluster.build_environment(PITON_URL=proxy.url)}
        with subprocess.Popen([cluster.executable, "commit", "-m", "Add"], cwd=workspace, env=environment) as command:
            received.wait(TIMEOUT_S)
            command.kill()
        write_files(workspace, {"file": b"second\n"})
        cluster.run_piton("commit", "-m", "Add", workspace=workspace)
        released.set()
        if not completed.wait(TIMEOUT_S):
            raise TimeoutError("the first request got no response")
    expect_equal(len(cluster.request_json("GET", "/v1/drafts")["drafts"]), 1, "open drafts")
    return "the delayed request listed no draft"


if __name__ == "__main__":
    run_check(check_rerun)
