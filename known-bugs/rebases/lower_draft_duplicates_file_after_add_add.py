#!/usr/bin/env python3
"""After the resolution of an `add_add` conflict, a lower draft has a moved file at both of its paths.

Trigger: main and the lower draft each add `new`. The upper draft moves `old` over it, and the resolution joins that and main's file.
Expected: each rebased draft has the lines of `old` once. Actual: the lower one has them at `old` and at `new`.
Control: the lower draft adds another path.
"""

import sys

sys.dont_write_bytecode = True

from rebase_harness import Cluster, check_precondition, create_lines, post_for_changeset, post_json, require, resolve_draft, run_script

TEXT = create_lines("moved", 30).decode()


def check_rebase(cluster: Cluster, has_trigger: bool) -> str:
    cluster.land_files({"old": TEXT.encode()})
    lower = cluster.create_draft({"new" if has_trigger else "other": b"lower\n"})
    files = [{"path": "old", "delete": True}, {"path": "new", "content": TEXT, "copy_from": "old"}]
    upper = post_for_changeset(cluster, "drafts", **{**cluster.build_change({}, lower), "files": files})
    onto = cluster.land_files({"new": b"main\n"})
    status, body = post_json(cluster, "rebase", draft=upper, onto=onto)
    check_precondition(status == 409 and body["error"]["conflicts"][0]["reason"] == "add_add", f"the rebase returned {body}")
    top = resolve_draft(cluster, upper, onto, "new", "main\n" + TEXT)
    rebased_lower = cluster.request_json("GET", "/v1/show", rev=top)["parent"]
    paths = [path for path, content in cluster.read_files(rebased_lower).items() if TEXT.encode() in content]
    require(len(paths) == 1, f"the lower draft has the moved file at paths={paths}")
    return f"the lower draft has the moved file at paths={paths}"


if __name__ == "__main__":
    run_script(check_rebase)
