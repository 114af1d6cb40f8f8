#!/usr/bin/env python3
"""In a view, a replay of the old view that has lost its trailer, as by a squash, restores a deleted file.

Promise: docs/git.md, a push of the replayed base is refused. Control: the replay keeps its message. Needs git.
"""

import uuid

from git_harness import expect, run_check


def land_edits(cluster, files, deleted_paths=()):
    change = cluster.build_change(files)
    change["files"] += [{"path": path, "delete": True} for path in deleted_paths]
    return cluster.request_json("/v1/land", {**change, "idempotency_key": uuid.uuid4().hex})["changeset"]


def check_promise(cluster, is_control):
    cluster.land_files({"app/deleted": "text\n", "app/kept": "text\n"})
    clone = cluster.clone_repository("clone", path="view/app.git")
    cluster.commit_files(clone, {"app/own": "text\n"})
    land_edits(cluster, {}, ["app/deleted"])
    cluster.run_git(clone, "fetch")
    cluster.run_git(clone, "rebase", "origin/main")
    if not is_control:
        cluster.run_git(clone, "reset", "--soft", "origin/main")
        cluster.run_git(clone, "commit", "--message", "Squashed")
    cluster.run_git(clone, "push", "origin", "HEAD:main", check=False)
    expect(cluster.run_piton("cat", "app/deleted", check=False).returncode != 0, "the push restored app/deleted")
    return "app/deleted stays deleted"


if __name__ == "__main__":
    run_check(check_promise)
