"""Builds a cluster of the previous release with a Git mirror, and upgrades it."""

import os
import sys
import time
from pathlib import Path

from git_harness import run_check, run_process


def update_mirror(cluster, executable, mirror):
    """Runs step 3 of the migration in docs/git.md with the client executable."""
    parent = cluster.resolve_revision(mirror, "main")
    last_line = cluster.run_git(mirror, "cat-file", "commit", "main").stdout.splitlines()[-1]
    key, _, changeset = last_line.partition(": ")
    after = changeset if key == "Piton-Changeset" else f"git:{parent}"
    export = run_process(
        [executable, "export", "--after", after, "--parent", parent], cluster.directory, cluster.build_environment()
    )
    cluster.run_git(mirror, "fast-import", "--quiet", input_bytes=export.output_bytes)


def create_mirror(cluster):
    """Imports a history with the tag v1, and returns a complete bare clone of it."""
    source = cluster.create_repository("source")
    cluster.commit_files(source, {"first": "text\n"})
    cluster.run_git(source, "tag", "v1")
    cluster.run_git(cluster.directory, "clone", "--quiet", "--bare", source, "mirror.git")
    cluster.run_piton("import", cluster.directory / "mirror.git")
    return cluster.directory / "mirror.git"


def upgrade_cluster(cluster):
    cluster.run_piton("cluster", "down", cluster.cluster_directory)
    cluster.executable = Path(sys.argv[1]).absolute()
    cluster.run_piton("cluster", "up", cluster.cluster_directory)
    cluster.load_description()
    for _ in range(60):
        if "Cluster version: 8" in cluster.run_piton("cluster", "status", cluster.cluster_directory).stdout:
            return
        time.sleep(1)
    raise RuntimeError("the cluster version did not reach 8 in 60 s")


def run_upgrade_check(check):
    if "PITON_PREVIOUS" not in os.environ:
        print("ERROR: PITON_PREVIOUS is not set to bin/piton of release 0.6.0")
        sys.exit(2)
    run_check(check, os.environ["PITON_PREVIOUS"])
