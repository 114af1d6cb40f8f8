#!/usr/bin/env python3
"""A merge queue that has the author's subject lands a draft that the author has just discarded.

Trigger: the queue has read the draft, and its rebase is delayed. The author resolves the draft to main's version, and main restores the line.
Expected: the edit stays off main. Actual: the request counts as the author's, so it reopens the draft.
Control: the queue has its own subject.
"""

import sys

sys.dont_write_bytecode = True

from rebase_harness import Cluster, check_precondition, delay_queue_rebase, issue_token, list_open_drafts, post_json, require, run_script


def check_queue(cluster: Cluster, has_trigger: bool) -> str:
    cluster.token = issue_token(cluster, "author")
    cluster.land_files({"app/a": b"base\n"})
    draft = cluster.create_draft({"app/a": b"discarded\n"})
    with delay_queue_rebase(cluster, "author" if has_trigger else "queue"):
        onto = cluster.land_files({"app/a": b"main\n"})
        post_json(cluster, "rebase", draft=draft, onto=onto, resolutions=[{"path": "app/a", "content": "main\n"}])
        check_precondition(not list_open_drafts(cluster), "the resolution did not discard the draft")
        cluster.land_files({"app/a": b"base\n"})
    content = cluster.read_files()["app/a"]
    require(content == b"base\n", f"main has app/a={content!r}")
    return "the discarded edit is not on main"


if __name__ == "__main__":
    run_script(check_queue)
