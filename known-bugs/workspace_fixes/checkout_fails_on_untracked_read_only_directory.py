#!/usr/bin/env python3
"""Two removals of a checkout do not make the user's own read-only directory writable.

Promise: P96; docs/workspaces.md, "A read-only directory of your own is made writable for each step". A variant of W16.
Trigger: (1) an empty untracked directory in a read-only tracked one, and a checkout without --clean;
(2) `checkout --clean` from an untracked read-only working directory that holds a file.
Expected: both exit 0.
Actual: both exit 1 with "permission denied".
Control: the directories are writable.
"""

import os

from lead_harness import Cluster, require, run_script, write_files
from report_harness import run_process

PREFIX = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"] if os.geteuid() == 0 else []


def check_behavior(cluster: Cluster, has_trigger: bool) -> str:
    cluster.land_files({"generated/api.c": b"one\n"})
    first, second = cluster.create_workspace(), cluster.create_workspace()
    (first / "generated/empty").mkdir()
    write_files(second, {"build/output": b"output\n"})
    directories = [first / "generated", second / "build"]
    for directory in directories:
        directory.chmod(0o555 if has_trigger else 0o755)
    command = [*PREFIX, cluster.executable, "checkout"]
    exit_codes = [
        run_process([*command, *arguments], directory, cluster.build_environment(), None).returncode
        for arguments, directory in (([first], first.parent), ([second, "--clean"], second / "build"))
    ]
    for directory in directories:
        directory.chmod(0o755)
    require(exit_codes == [0, 0], f"the checkouts exited {exit_codes}")
    return "both checkouts exited 0"


if __name__ == "__main__":
    run_script(check_behavior)
