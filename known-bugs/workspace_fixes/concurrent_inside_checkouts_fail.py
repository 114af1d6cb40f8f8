#!/usr/bin/env python3
"""Commands beside a checkout from inside the workspace fail instead of waiting for its lock.

Promise: P107 (commands on one workspace are serialized).
Trigger: processes with one working directory, the workspace, run `piton checkout .` and `piton status` concurrently.
Expected: every command exits 0.
Actual: one that reads its working directory between the two exchanges gets a staging path, and exits 1.
Control: one process at a time.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lead_harness import Cluster, format_output, require, run_command, run_script

ROUND_COUNT = 500


def check_behavior(cluster: Cluster, has_trigger: bool) -> str:
    revisions = [cluster.land_files({"y/file": content, "z/file": content}) for content in (b"old\n", b"new\n")]
    os.chdir(cluster.create_workspace())
    commands = [*(["checkout", ".", "--rev", revision] for revision in revisions), ["status"]] * ROUND_COUNT
    with ThreadPoolExecutor(4 if has_trigger else 1) as executor:
        results = list(executor.map(lambda arguments: run_command(cluster, Path("."), *arguments), commands))
    failures = [format_output(result) for result in results if result.returncode != 0]
    require(not failures, f"{len(failures)} of {len(results)} commands failed: {failures[:1]}")
    return f"all {len(results)} commands exited 0"


if __name__ == "__main__":
    run_script(check_behavior)
