#!/usr/bin/env python3
"""A second write through a mapping that stays open across a checkout is missing from status.

Trigger: a process writes a mapped page without changing it, a checkout records the file's status, and the process
writes the page again. The control runs status instead of the checkout.
Expected: status lists the file.
"""

import mmap
import time

import checkout_harness as harness


def check_mapping(cluster: harness.Cluster, is_control: bool) -> str:
    cluster.land_files({"data": b"text\n"})
    workspace = cluster.allocate_path()
    harness.run_checkout(cluster, "socket", workspace)
    with (workspace / "data").open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:1] = b"t"
        time.sleep(0.1)
        if is_control:
            harness.list_status_lines(cluster, workspace)
        else:
            harness.run_checkout(cluster, "socket", workspace)
        mapping[:1] = b"X"
    harness.require(harness.list_status_lines(cluster, workspace), "status is empty after the second write")
    return "status lists the edit"


harness.run_script(check_mapping)
