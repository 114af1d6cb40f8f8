#!/usr/bin/env python3
"""After a restore, `update --merge` still silently undoes the rename and the deletion of the workspace's lost change.

Promise: "the files of your drafts or last land ... stay on disk as `unresolved`" (docs/workspaces.md).
Trigger: the user renames a module, deletes a file and edits the importer. One more command precedes the restore:
`update` or `update --add` after the land, or a checkout of the own draft with one more path. In the last case the
draft is the workspace's own `revert`.
Expected: the whole change stays on disk.
Actual: the rename and the deletion are undone, so `land --resolved` would land `import new` without new.py.
Control: the restore directly follows the commit or the land.
"""

import json
import os

import checkout_harness as harness

TRIGGER_CASES = ("land_update", "land_add", "commit_checkout", "commit_queue_update", "revert")
CONTROL_CASES = ("land", "commit")


def check_recovery(cluster: harness.Cluster, is_control: bool) -> str:
    cases = CONTROL_CASES if is_control else TRIGGER_CASES
    backup_directory, restored_directory = cluster.allocate_path(), cluster.allocate_path()
    cluster.land_files({"docs/notes": b"text\n"})
    reverted_id = ""
    for case in cases:
        files = {f"{case}/old.py": f"def {case}(): pass\n".encode(), f"{case}/main.py": b"import old\n", f"{case}/debug.key": b"key\n"}
        if case == "revert":
            cluster.land_files({"revert/new.py": files["revert/old.py"], "revert/main.py": b"import new\n"})
            reverted_id = cluster.land_files({**files, "revert/new.py": None})
        else:
            cluster.land_files(files)
    cluster.run_piton("backup", backup_directory)
    workspaces = {}
    for case in cases:
        workspace = workspaces[case] = cluster.create_workspace(case)
        if case == "revert":
            cluster.run_piton("revert", reverted_id, workspace=workspace)
            continue
        (workspace / case / "old.py").rename(workspace / case / "new.py")
        (workspace / case / "debug.key").unlink()
        (workspace / case / "main.py").write_text(f"import new  # {case}\n")
        changeset = cluster.run_piton(case.split("_")[0], "-m", "Rename", workspace=workspace).stdout.decode().split()[0]
        if case == "land_update":
            cluster.land_files({"docs/notes": b"later\n"})
            cluster.run_piton("update", workspace=workspace)
        elif case == "land_add":
            cluster.run_piton("update", "--add", "docs", workspace=workspace)
        elif case == "commit_checkout":
            cluster.run_piton("checkout", workspace, case, "docs", "--rev", changeset)
        elif case == "commit_queue_update":
            cluster.run_piton("land", "--draft", changeset)
            cluster.run_piton("update", workspace=workspace)
    cluster.run_piton("cluster", "down", cluster.directory / "cluster")
    cluster.run_piton("restore", backup_directory, "--cluster", restored_directory)
    try:
        cluster.run_piton("cluster", "up", restored_directory)
        description = json.loads((restored_directory / "cluster.json").read_text())
        cluster.token = description["token"]
        cluster.url = next(node["url"] for node in description["nodes"] if node["role"] == "host")
        violations = []
        for case, workspace in workspaces.items():
            result = cluster.run_piton("update", "--merge", workspace=workspace, exit_codes=(0, 3))
            names = sorted(os.listdir(workspace / case))
            if names != ["main.py", "new.py"]:
                violations.append(f"{case}: exit code {result.returncode}, {names}, {(workspace / case / 'main.py').read_text()[:10]!r}")
        harness.require(not violations, "; ".join(violations))
        return "each change stayed whole"
    finally:
        cluster.run_piton("cluster", "down", restored_directory, exit_codes=None)


harness.run_script(check_recovery)
