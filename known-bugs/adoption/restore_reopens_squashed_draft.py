#!/usr/bin/env python3
"""After a restore and the mirror's import, a queue lands a reverted change again if it had landed as a squash.

Promise: docs/review.md, "A land closes its change". Control: the backup follows the revert. Needs git.
"""

import json

from adoption_harness import MIRROR_STEP, Cluster, commit_files, expect_promise, get_text, issue_token, run_git, run_script, run_shell


def check_restored_draft(cluster: Cluster, is_control: bool) -> str:
    source = cluster.create_git_repository()
    commit_files(source, {"app/a.txt": b"a\n"})
    directory = cluster.allocate_path().parent
    run_git(directory, "clone", "--quiet", "--bare", source, "origin.git")
    run_git(directory, "clone", "--quiet", "--bare", "origin.git", "mirror.git")
    cluster.run_piton("import", directory / "mirror.git", "--branch", "main")
    draft = cluster.create_draft({"app/faulty.txt": b"faulty\n"})
    if not is_control:
        cluster.run_piton("backup", directory / "backup")
    landed = get_text(cluster.run_piton("land", "--draft", draft, "--squash", "-m", "Squashed"))
    cluster.run_piton("land", "--draft", get_text(cluster.run_piton("revert", landed)))
    run_shell(cluster, directory, MIRROR_STEP)
    if is_control:
        cluster.run_piton("backup", directory / "backup")

    cluster_directory = cluster.directory / "cluster"
    cluster.run_piton("cluster", "down", cluster_directory)
    cluster_directory.rename(cluster.directory / "lost")
    cluster.run_piton("restore", directory / "backup", "--cluster", cluster_directory)
    cluster.run_piton("cluster", "up", cluster_directory)
    cluster.token = json.loads((cluster_directory / "cluster.json").read_text())["token"]
    cluster.url = cluster.get_node("host")["url"]
    # The import exits 1 if the backup already has every mirrored land.
    result = cluster.run_piton("import", directory / "mirror.git", "--branch", "main", exit_codes=(0, 1) if is_control else (0,))
    if b"draft" in result.stdout + result.stderr:
        return "the import reported the drafts"

    cluster.token = issue_token(cluster, "queue", "--land", ".")
    for entry in json.loads(cluster.run_piton("drafts", "--json").stdout)["drafts"]:
        rebase = cluster.run_piton("rebase", "--not-as-author", "--draft", entry["changeset"], exit_codes=None)
        if rebase.returncode == 0:
            cluster.run_piton("land", "--draft", get_text(rebase), exit_codes=None)
    paths = sorted(cluster.read_files())
    expect_promise(paths == ["app/a.txt"], f"main had reverted app/faulty.txt, and has {paths} after the queue's steps")
    return "the revert stays in effect"


run_script(check_restored_draft)
