#!/usr/bin/env python3
"""If the update that brings a new ignore rule is killed, the added file is left out of the land without a warning.

Promise: "If a new base ignores a new file, the file stays a change if you named it in `add`" (docs/workspaces.md); P100.
Trigger: `add cities.csv`; main ignores *.csv; SIGKILL of `update` once .gitignore exists; `update` again; `land`.
Expected: main has cities.csv, or a command names it. Actual: every command exits 0, and none names it.
Control: no signal.
"""

import os
import subprocess

import checkout_harness as harness


def check_added_file(cluster: harness.Cluster, is_control: bool) -> str:
    cluster.land_files({"main.c": b"int main;\n"})
    workspace = cluster.allocate_path()
    harness.run_checkout(cluster, "socket", workspace)
    (workspace / "cities.csv").write_text("Oslo\n")
    (workspace / "main.c").write_text("load cities\n")
    cluster.run_piton("add", "cities.csv", workspace=workspace)
    cluster.land_files({".gitignore": b"*.csv\n", **harness.create_filler_files(500)})
    if not is_control:
        environment = {**os.environ, **cluster.build_environment(), "PITON_DAEMON": "off"}
        with subprocess.Popen([cluster.executable, "update"], cwd=workspace, env=environment) as process:
            while process.poll() is None and not (workspace / ".gitignore").exists():
                pass
            process.kill()
        assert process.returncode == -9, f"the update exited {process.returncode} before the signal"
    stderr = cluster.run_piton("update", workspace=workspace).stderr
    stderr += cluster.run_piton("land", "-m", "Load cities", workspace=workspace).stderr
    result = cluster.run_piton("cat", "cities.csv", "--rev", "main", exit_codes=None)
    harness.require(result.returncode == 0 or b"cities.csv" in stderr, f"main lacks cities.csv, and stderr is {stderr!r}")
    return "cities.csv landed or was named"


harness.run_script(check_added_file)
