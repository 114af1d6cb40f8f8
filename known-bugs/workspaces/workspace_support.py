"""Shared by the scripts in this directory: the entry point with `--control`, and workspace queries."""

import json
import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from report_harness import (  # noqa: E402, F401
    CheckFailure,
    Cluster,
    Result,
    create_lines,
    format_output,
    replace_lines,
    run_check,
    run_process,
    write_files,
)

NAMESPACE_VARIABLE = "IS_IN_PRIVATE_MOUNT_NAMESPACE"


class BugDetected(Exception):
    """The behavior under test is wrong. Any other exception is an error of the script."""


def require(condition: object, message: str) -> None:
    if not condition:
        raise BugDetected(message)


def run_script(check: Callable[[Cluster, bool], str]) -> NoReturn:
    """Calls `check(cluster, has_trigger)`. `has_trigger` is false if the second argument is `--control`."""
    has_trigger = sys.argv[2:] != ["--control"]
    if not has_trigger:
        del sys.argv[2]

    def run_classified(cluster: Cluster) -> str:
        try:
            return check(cluster, has_trigger)
        except CheckFailure as failure:
            raise RuntimeError(f"a set-up step failed: {failure}") from failure
        except BugDetected as bug:
            raise CheckFailure(str(bug)) from bug

    run_check(run_classified)


def enter_mount_namespace() -> None:
    """Restarts the script in a private mount namespace, unless it already runs in one."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        user_options = [] if os.geteuid() == 0 else ["--map-root-user"]
        os.execvp("unshare", ["unshare", "--mount", *user_options, sys.executable, *sys.argv])


def run_in(cluster: Cluster, workspace: Path, *arguments: Any, **options: Any) -> Result:
    """Runs a command in the directory `workspace`, and accepts any exit code."""
    return cluster.run_piton(*arguments, workspace=workspace, exit_codes=None, **options)


def get_status(cluster: Cluster, workspace: Path) -> dict[str, Any]:
    return json.loads(cluster.run_piton("status", "--json", workspace=workspace).stdout)


def list_changed_paths(cluster: Cluster, workspace: Path) -> list[str]:
    return [file["path"] for file in get_status(cluster, workspace)["files"]]


def read_disk(workspace: Path) -> dict[str, bytes]:
    """Returns the content of every regular file of `workspace` outside `.piton`."""
    files = {}
    for directory, directory_names, file_names in os.walk(workspace):
        directory_names[:] = [name for name in directory_names if name != ".piton"]
        for name in file_names:
            path = Path(directory, name)
            files[str(path.relative_to(workspace))] = path.read_bytes()
    return files


def list_open_drafts(cluster: Cluster) -> list[str]:
    return [draft["changeset"] for draft in cluster.request_json("GET", "/v1/drafts")["drafts"]]


def get_socket_environment(cluster: Cluster) -> dict[str, str]:
    return {"PITON_URL": "unix://" + cluster.get_node("host")["socket"]}


# Imported for the scripts.
__all__ = ["create_lines", "format_output", "replace_lines", "run_process", "write_files"]
