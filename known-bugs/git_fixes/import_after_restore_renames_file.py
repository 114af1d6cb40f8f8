#!/usr/bin/env python3
"""docs/git.md: after a restore, an import of the mirror brings back the lands that the backup lacks.

Trigger: a land after the backup edits a file whose name an export substitutes, here `%git%x`. The mirror is updated, the
backup is restored, and the mirror is imported.
Expected: main has the files that it had before the restore, or the import fails.
Actual: the import exits 0. It deletes the file, and adds one with the substitute name `%git%%25git%25x`.
Control: the file has an ordinary name.
"""

import json

from connector_harness import MIRROR_STEP, Cluster, SetupError, list_nodes, run_check, run_shell
from report_harness import commit_files, expect_equal, format_output


def check_import(cluster: Cluster, is_control: bool) -> str:
    def run_step(script: str) -> None:
        result = run_shell(cluster, f"set -euo pipefail\n{script}", cluster.directory)
        if result.returncode != 0:
            raise SetupError(f"`{script}` exited {result.returncode}: {format_output(result)}")

    path = "x" if is_control else "%git%x"
    work_tree = cluster.create_git_repository()
    commit_files(work_tree, {path: b"old\n"})
    run_step(f"git clone --quiet --bare '{work_tree}' origin.git; git clone --quiet --bare origin.git mirror.git")
    run_step("piton import mirror.git --branch main; piton backup backup")
    cluster.land_files({path: b"new\n"})
    expected = cluster.read_files()
    run_step(MIRROR_STEP)

    run_step("piton cluster down cluster; rm -r cluster; piton restore backup --cluster cluster; piton cluster up cluster")
    cluster.token = json.loads((cluster.directory / "cluster" / "cluster.json").read_text())["token"]
    cluster.url = list_nodes(cluster, "host")[0]["url"]
    result = cluster.run_piton("import", "mirror.git", "--branch", "main", exit_codes=(0,) if is_control else None)
    if result.returncode != 0:
        return f"the import exited {result.returncode}"
    expect_equal(cluster.read_files(), expected, "main after an import that exited 0")
    return "the import brought the land back"


if __name__ == "__main__":
    run_check(check_import)
