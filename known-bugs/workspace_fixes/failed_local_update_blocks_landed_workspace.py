#!/usr/bin/env python3
"""A workspace stays blocked if a local error makes every update after its land fail.

Promise: P112 (a rerun settles a land). This is D21 with a local cause.
Trigger: a tracked directory is another user's, and main changes a file in it. The user lands an edit elsewhere, edits
again, and runs the same `piton land` twice. Needs root, to change the owner.
Expected: the record is settled, so `commit` works, and no land exits 0 without landing or naming the second edit.
Actual: each land exits 0 with the first id and "run piton land again", and `commit` exits 1.
Control: the directory is the user's own.
"""

import os

from lead_harness import Cluster, Result, check_precondition, format_output, require, run_script, write_files
from report_harness import run_process

OTHER_USER_ID = 4242
PREFIX = ["setpriv", "--bounding-set=-dac_override,-fowner", "--inh-caps=-dac_override,-fowner"]


def check_behavior(cluster: Cluster, has_trigger: bool) -> str:
    check_precondition(os.geteuid() == 0, "this script needs root")
    cluster.land_files({"README": b"one\n", "generated/api.c": b"one\n"})
    workspace = cluster.create_workspace()
    cluster.land_files({"generated/api.c": b"two\n"})
    if has_trigger:
        os.chown(workspace / "generated", OTHER_USER_ID, OTHER_USER_ID)

    def run_unprivileged(*arguments: str) -> Result:
        return run_process([*PREFIX, cluster.executable, *arguments], workspace, cluster.build_environment(), None)

    lands = []
    for content in (b"two\n", b"three\n", b"three\n"):
        write_files(workspace, {"README": content})
        lands.append(run_unprivileged("land", "-m", "Edit README"))
    write_files(workspace, {"README": b"four\n"})
    commit = run_unprivileged("commit", "-m", "Save the work")
    require(
        commit.returncode == 0,
        f"the lands exited {[land.returncode for land in lands]}, main has {cluster.read_files()['README']!r}, "
        f"and commit exited {commit.returncode}: {format_output(commit)}",
    )
    return "the land is settled, and commit works"


if __name__ == "__main__":
    run_script(check_behavior)
