#!/usr/bin/env python3
"""The rebase of a stack on a change's first version is refused after the second version was reverted.

Trigger: both versions land, and the second is reverted, so main has exactly the first.
Expected: a 200 with the upper draft alone. Actual: a 409 that advises rebasing the reverted version.
Control: the second version does not land.
"""

import sys

sys.dont_write_bytecode = True

from rebase_harness import Cluster, check_precondition, create_two_versions, land_draft, post_for_changeset, post_json, require, run_script


def check_rebase(cluster: Cluster, has_trigger: bool) -> str:
    first, second = create_two_versions(cluster)
    upper = cluster.create_draft({"app/b": b"upper\n"}, first)
    land_draft(cluster, first)
    if has_trigger:
        landed = land_draft(cluster, post_for_changeset(cluster, "rebase", draft=second))
        land_draft(cluster, post_for_changeset(cluster, "revert", changeset=landed, author="Ada <ada@example.com>"))
    check_precondition(cluster.read_files() == {"app/a": b"first\n"}, "main differs from the first version")
    status, body = post_json(cluster, "rebase", draft=upper)
    require(status == 200, f"the rebase returned status={status}: {body}")
    files = cluster.read_files(body["changeset"])
    require(files == {"app/a": b"first\n", "app/b": b"upper\n"}, f"the rebased draft has files={files}")
    return "the upper draft was rebased"


if __name__ == "__main__":
    run_script(check_rebase)
