#!/usr/bin/env python3
"""In an outage, a mount cannot read a file that another job cached after the mount began.

Trigger: a job mounts main, main changes, a second job mounts it, a checkout caches it, and the region cache is killed.
In the control the checkout precedes the second mount.
Expected: the mount reads the file, as `piton cat` does.
Needs: root, unshare, and a kernel for mounts.
"""

from mount_harness import Cluster, expect, format_output, run_check


def check_behavior(cluster: Cluster, has_trigger: bool) -> str:
    cluster.land_files({"services/api/main.py": b"version 1\n", "services/web/index.js": b"page\n"})
    cluster.run_piton("mount", cluster.allocate_path())
    changeset = cluster.land_files({"services/api/main.py": b"version 2\n"})
    directory = cluster.allocate_path()
    commands = [("mount", directory), ("checkout", cluster.allocate_path())]
    for command in commands if has_trigger else reversed(commands):
        cluster.run_piton(*command, "--rev", changeset)
    cluster.kill_node("region")
    read = cluster.run_shell("cat services/web/index.js", directory, exit_codes=None)
    expect(read.stdout == "page\n", f"cat exited {read.returncode}: {format_output(read)}")
    return "the mount read the cached file"


if __name__ == "__main__":
    run_check(check_behavior)
