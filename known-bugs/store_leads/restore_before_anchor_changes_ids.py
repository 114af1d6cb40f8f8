#!/usr/bin/env python3
"""A restore to a sequence before the one at which a mirror was anchored gives the same changesets other Git commit ids.

Promise: "Each changeset and draft has one commit id, on every node and for ever" (docs/git.md); a restore "creates a new cluster with
the same changeset ids", and can reach "any sequence since the cluster had the bucket" (docs/bucket.md).
Trigger: a cluster of 0.6.0 with a Git mirror is upgraded, gets a bucket, and is anchored. The next land is a mistake, and the
operator restores --to-sequence to a changeset before the last anchored one.
Expected: that changeset has the commit id that was served before the restore, which is the mirror's.
Actual: every command exits 0, and it has another id. Serving that id fixes it, so a second anchor exits 3.
Control: the restore ends after the anchor. Needs git, and release 0.6.0 in PITON_PREVIOUS.
"""

import os
import signal
import subprocess
from pathlib import Path

from bucket_support import require_piton, start_restored_store
from storage_harness import CheckFailure, SetupError, StoreCluster, run_script, wait_until


def check_ids(cluster: StoreCluster, is_control: bool) -> str:
    current_executable, cluster.executable = cluster.executable, Path(os.environ["PITON_PREVIOUS"])
    cluster.deploy_stores(1)
    name = cluster.names[0]
    cluster.start_node(name)
    cluster.wait_until_ready([name])
    target = [cluster.land_files(name, [{"path": "file", "content": str(index)}]) for index in range(3)][-2]
    mirror = cluster.directory / "mirror.git"
    subprocess.run(["git", "init", "--quiet", "--bare", "--initial-branch=main", mirror], check=True)
    subprocess.run(["git", "-C", mirror, "fast-import", "--quiet"], input=require_piton(cluster, name, "export"), text=True, check=True)
    mirror_id = subprocess.check_output(["git", "-C", mirror, "rev-parse", "main~1"], text=True).strip()

    cluster.stop_node(name, signal.SIGTERM)
    cluster.executable = current_executable
    cluster.bucket_directory.mkdir()
    cluster.bucket_file.write_text(f'[bucket]\nurl = "file://{cluster.bucket_directory}"\n')
    topology_file = cluster.directory / "topology.toml"
    topology_file.write_text(topology_file.read_text() + cluster.bucket_file.read_text())
    require_piton(cluster, name, "deploy", topology_file, cluster.deployment)
    cluster.start_stores()
    wait_until(lambda: (cluster.read_metric(name, "piton_cluster_version") or 0) >= 7, 60, "cluster version 7")
    cluster.wait_until_archived()
    require_piton(cluster, name, "import", mirror, "--anchor")

    def read_git_id() -> str:
        return wait_until(lambda: cluster.require_json(name, "GET", f"/v1/show?rev={target['changeset']}")["git_id"], 30, "git_id")

    if read_git_id() != mirror_id:
        raise SetupError("the anchor had no effect")
    for content in ("a mistake", "another"):
        cluster.land_files(name, [{"path": "file", "content": content}])
    cluster.wait_until_archived()

    name = start_restored_store(cluster, "--to-sequence", target["sequence"] + 2 * is_control)
    if (restored_id := read_git_id()) != mirror_id:
        result = cluster.run_piton("import", mirror, "--anchor", store_name=name)
        raise CheckFailure(
            f"sequence={target['sequence']} was commit {mirror_id}, and is {restored_id} after the restore; "
            f"a second anchor exited {result.returncode}"
        )
    return f"sequence={target['sequence']} is still commit {mirror_id}"


if __name__ == "__main__":
    run_script(check_ids)
