#!/usr/bin/env python3
"""After a restore loses an ignore rule, `update --merge` does not mark the ignored file as `exposed`, and it lands.

Promise: P107, a file that was ignored until `update` changed the rules "is left out with a warning" (docs/workspaces.md).
Trigger: a lost land added .env to the root's .gitignore, and edited app/main.py. A workspace of app has app/.env.
`update --merge` names only app/main.py for review, and advises `land --resolved`.
Expected: app/.env is left out.
Actual: the land exits 0, and main has the secret.
Control: main removes the rule by a land, with no restore.
"""

import json
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parents[1]))

from report_harness import CheckFailure, Cluster, run_check, write_files  # noqa: E402


def find_violation(cluster: Cluster, is_control: bool) -> str | None:
    backup_directory, restored_directory = cluster.allocate_path(), cluster.allocate_path()
    cluster.land_files({".gitignore": b"*.o\n", "app/main.py": b"old\n"})
    cluster.run_piton("backup", backup_directory)
    cluster.land_files({".gitignore": b"*.o\n.env\n", "app/main.py": b"reads .env\n"})
    workspace = cluster.create_workspace("app")
    write_files(workspace, {"app/.env": b"PASSWORD=secret\n", "app/notes": b"an edit\n"})
    try:
        if is_control:
            cluster.land_files({".gitignore": b"*.o\n"})
        else:
            cluster.run_piton("cluster", "down", cluster.directory / "cluster")
            cluster.run_piton("restore", backup_directory, "--cluster", restored_directory)
            cluster.run_piton("cluster", "up", restored_directory)
            description = json.loads((restored_directory / "cluster.json").read_text())
            cluster.token = description["token"]
            cluster.url = next(node["url"] for node in description["nodes"] if node["role"] == "host")
        update = cluster.run_piton("update", "--merge", workspace=workspace, exit_codes=(0, 3))
        cluster.run_piton("land", "--resolved", "-m", "Land again", workspace=workspace, exit_codes=(0, 3))
        if "app/.env" not in cluster.read_files():
            return None
        return f"main has app/.env; update named it: {b'.env' in update.stdout + update.stderr}"
    finally:
        cluster.run_piton("cluster", "down", restored_directory, exit_codes=None)


def run_case(cluster: Cluster) -> str:
    """Reports a failure of the setup as ERROR, and only a returned violation as FAIL."""
    try:
        violation = find_violation(cluster, IS_CONTROL)
    except CheckFailure as failure:
        raise RuntimeError(f"setup: {failure}") from failure
    if violation:
        raise CheckFailure(violation)
    return 'the ignored file stayed off main'


IS_CONTROL = "--control" in sys.argv
sys.argv = [argument for argument in sys.argv if argument != "--control"]
os.environ.setdefault("PITON_JAVA_OPTIONS", "-Xmx512m -XX:ActiveProcessorCount=2")
run_check(run_case)
