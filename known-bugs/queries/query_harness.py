"""Shared by the scripts in this directory: a one-store cluster, commands through either transport, and the entry point."""

import shutil
import signal
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from report_harness import (  # noqa: E402,F401
    CheckFailure,
    Cluster,
    Edits,
    Result,
    expect,
    expect_equal,
    format_output,
    start_cluster,
)

TIME_LIMIT_S = 165


class SetupError(Exception):
    """A step before the checked one failed."""


def land_files(cluster: Cluster, edits: Edits) -> str:
    """Lands `edits` on main, and returns the changeset id."""
    try:
        return cluster.land_files(edits)
    except CheckFailure as failure:
        raise SetupError(str(failure)) from failure


def get_host_urls(cluster: Cluster) -> dict[str, str]:
    """Returns PITON_URL by transport. The host runs a command from its socket, and a JVM runs one over HTTP."""
    return {"socket": f"unix://{cluster.get_node('host')['socket']}", "HTTP": cluster.url}


def run_command(cluster: Cluster, url: str, *arguments: Any) -> Result:
    """Runs `piton` with PITON_URL=`url`, and accepts any exit code."""
    return cluster.run_piton(*arguments, environment={"PITON_URL": url}, exit_codes=None)


def run_check(check: Callable[[Cluster, bool], str]) -> NoReturn:
    """Runs `check(cluster, is_control)` on a new cluster, and prints one result line last."""
    if len(sys.argv) < 2 or sys.argv[2:] not in ([], ["--control"]):
        print(f"ERROR: usage: {Path(sys.argv[0]).name} PITON_EXECUTABLE [--control]")
        sys.exit(2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("received SIGTERM"))
    signal.signal(signal.SIGALRM, lambda *_: sys.exit(f"time limit of {TIME_LIMIT_S} s exceeded"))
    signal.alarm(TIME_LIMIT_S)
    has_started = False
    try:
        with start_cluster(Path(shutil.which(sys.argv[1]) or sys.argv[1]).absolute()) as cluster:
            has_started = True
            result_line, exit_code = f"PASS: {check(cluster, len(sys.argv) == 3)}", 0
    except CheckFailure as failure:
        result_line, exit_code = (f"FAIL: {failure}", 1) if has_started else (f"ERROR: {failure}", 2)
    except (Exception, SystemExit) as error:
        result_line, exit_code = f"ERROR: {type(error).__name__}: {error}", 2
    print(" ".join(result_line.splitlines()), flush=True)
    sys.exit(exit_code)


# Imported for the scripts.
__all__ = ["expect", "expect_equal", "format_output"]
