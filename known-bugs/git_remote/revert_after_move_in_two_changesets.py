#!/usr/bin/env python3
"""A rebase drops a reverted draft, if main moved its file in two changesets without copy_from before the revert.

Promise: docs/history.md, a draft that was reverted "is applied again". Control: the move is one changeset.
"""

import uuid

from git_harness import expect, run_check


def land_edits(cluster, files, deleted_paths=()):
    change = cluster.build_change(files)
    change["files"] += [{"path": path, "delete": True} for path in deleted_paths]
    return cluster.request_json("/v1/land", {**change, "idempotency_key": uuid.uuid4().hex})["changeset"]


def check_promise(cluster, is_control):
    original = "".join(f"line {index}\n" for index in range(20))
    edited = original.replace("line 3\n", "edit\n")
    cluster.land_files({"library": original, "other": "text\n"})
    draft = cluster.create_draft({"library": edited})
    landed = cluster.run_piton("land", "--draft", draft).stdout
    if is_control:
        land_edits(cluster, {"moved": edited}, ["library"])
    else:
        land_edits(cluster, {"moved": edited})
        land_edits(cluster, {}, ["library"])
    cluster.run_piton("land", "--draft", cluster.run_piton("revert", landed).stdout)
    rebase = cluster.run_piton("rebase", "--draft", draft, check=False)
    expect("already contains it" not in rebase.stderr, f"main lacks the edit, and the rebase says: {rebase.stderr}")
    return "the rebase applies the reverted draft again"


if __name__ == "__main__":
    run_check(check_promise)
