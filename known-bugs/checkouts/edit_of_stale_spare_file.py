#!/usr/bin/env python3
"""An edit in place through the spare, of a file that the workspace has since replaced, is deleted without --clean.

Trigger: a process is in the spare, as after `cd DIR` during a checkout. A small checkout replaces a file, the process
appends to its old copy, and a wide checkout follows. The control appends to a new file there.
Expected: the text is in DIR or in .piton/saved.
"""

import checkout_harness as harness

PATH = "src/package2/file50.txt"
SCATTERED_PATHS = ["src/package1/file25.txt", "src/package9/file225.txt"]


def check_edit(cluster: harness.Cluster, is_control: bool) -> str:
    cluster.land_files(harness.create_filler_files(2600))
    workspace = cluster.allocate_path()
    harness.run_checkout(cluster, "socket", workspace)
    for edits in (dict.fromkeys(SCATTERED_PATHS, b"first"), {PATH: b"replaced"}):
        cluster.land_files(edits)
        harness.run_checkout(cluster, "socket", workspace)
    (spare,) = workspace.parent.glob(".piton-staging-*/spare-*")
    with open(spare / (PATH + ".new" if is_control else PATH), "a") as file:
        file.write("only copy\n")
    cluster.land_files(dict.fromkeys(SCATTERED_PATHS, b"second"))
    harness.run_checkout(cluster, "socket", workspace, exit_codes=None)
    copies = [path for path in workspace.parent.rglob("file50.txt*") if b"only copy" in path.read_bytes()]
    harness.require(copies, "a checkout without --clean deleted the edit")
    return "the edit still exists"


harness.run_script(check_edit)
