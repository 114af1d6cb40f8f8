#!/usr/bin/env python3
"""The rebase of a rename moves an unrelated file of main, without a conflict.

Promise: docs/history.md: a file is where its recorded renames lead, even if its old path holds another file.

Trigger: a draft renames `old` to `draft`. Main renames `old` to `moved`, adds an unrelated file at `old`, and deletes `moved`.

Expected: a 409. Actual: a 200, whose draft renames main's new file.

With --control main keeps `moved`.
"""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from report_harness import AUTHOR, Cluster, expect_equal, run_check

TEXT = "".join(f"line {index}\n" for index in range(30))


def build_rename(target: str) -> list[dict[str, object]]:
    return [{"path": "old", "delete": True}, {"path": target, "content": TEXT, "copy_from": "old"}]


def check_rebase(cluster: Cluster, is_control: bool) -> str:
    base = cluster.land_files({"old": TEXT.encode()})
    change = {"base": base, "author": AUTHOR, "message": "Move", "files": build_rename("draft")}
    draft = cluster.request_json("POST", "/v1/drafts", change)["changeset"]
    cluster.land_change(build_rename("moved"))
    cluster.land_files({"old": b"unrelated\n"})
    if not is_control:
        cluster.land_change([{"path": "moved", "delete": True}])
    status, _ = cluster.send_request("POST", "/v1/rebase", {"draft": draft})
    expect_equal(status, 409, "the status of the rebase")
    return "the rebase reported a conflict"


if __name__ == "__main__":
    has_control_flag = "--control" in sys.argv
    if has_control_flag:
        sys.argv.remove("--control")
    run_check(lambda cluster: check_rebase(cluster, has_control_flag))
