#!/usr/bin/env python3
"""The rerun of a `piton land` that was killed just before its exit lands later edits as a second changeset.

Trigger: SIGKILL after the command has printed its id and dropped its record. The script searches for that interval.
Expected: the rerun reports the first changeset. Actual: it lands again, since it equals a new command with that message.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from report_harness import Cluster, expect_equal, run_check, write_files


def check_rerun(cluster: Cluster) -> str:
    cluster.land_files({"file": b"text\n"})
    kill_count = 0
    for attempt_index in range(100):
        workspace = cluster.create_workspace()
        write_files(workspace, {"file": b"%d\n" % attempt_index})
        arguments = ["land", "-m", f"Edit {attempt_index}"]
        environment = {**os.environ, **cluster.build_environment()}
        with subprocess.Popen([cluster.executable, *arguments], cwd=workspace, env=environment, stdout=subprocess.PIPE) as process:
            first_output = process.stdout.readline()
            time.sleep(0.0002 * 1.3 ** (attempt_index % 20))
            process.kill()
        if process.returncode == -signal.SIGKILL:
            kill_count += 1
            write_files(workspace, {"later": b"%d\n" % attempt_index})
            rerun = cluster.run_piton(*arguments, workspace=workspace)
            expect_equal(rerun.stdout, first_output, f"the rerun's id, after kill_count={kill_count}")
    return f"each rerun reported the first changeset; kill_count={kill_count}"


if __name__ == "__main__":
    run_check(check_rerun)
