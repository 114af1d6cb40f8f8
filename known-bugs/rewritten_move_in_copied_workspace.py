#!/usr/bin/env python3
"""In a copy of a workspace, a file that moves to an ignored path and is rewritten there lands as a deletion.

Expected: the command stops and names both paths. Actual: it exits 0. The file stays on disk.
"""

import shutil
import sys

sys.dont_write_bytecode = True

from report_harness import Cluster, create_lines, expect, run_check


def check_rewritten_move(cluster: Cluster) -> str:
    cluster.land_files({".gitignore": b"*.log\n", "tool.py": create_lines("old", 20)})
    original = cluster.create_workspace()
    workspace = shutil.copytree(original, original.with_name("copy"))
    (workspace / "tool.py").rename(workspace / "notes.log")
    (workspace / "notes.log").write_bytes(create_lines("new", 20))
    cluster.run_piton("land", "-m", "Move", workspace=workspace, exit_codes=[0, 3])
    expect("tool.py" in cluster.read_files(), "main has the file under neither name")
    return "the land stopped"


if __name__ == "__main__":
    run_check(check_rewritten_move)
