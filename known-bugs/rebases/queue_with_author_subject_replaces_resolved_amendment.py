#!/usr/bin/env python3
"""A merge queue that has the author's subject replaces the resolution of an amendment.

Trigger: the queue has read a change's second version, and its rebase is delayed. The first version lands, the author resolves the
second against an edit on main, and main restores the line.
Expected: the resolution stays open. Actual: the request counts as the author's rerun, and opens the second version's content.
Control: the queue has its own subject.
"""

import sys

sys.dont_write_bytecode = True

from rebase_harness import (
    Cluster,
    create_two_versions,
    delay_queue_rebase,
    issue_token,
    land_draft,
    list_open_drafts,
    require,
    resolve_draft,
    run_script,
)


def check_queue(cluster: Cluster, has_trigger: bool) -> str:
    cluster.token = issue_token(cluster, "author")
    first, second = create_two_versions(cluster)
    with delay_queue_rebase(cluster, "author" if has_trigger else "queue"):
        land_draft(cluster, first)
        resolved = resolve_draft(cluster, second, cluster.land_files({"app/a": b"other\n"}), "app/a", "resolved\n")
        cluster.land_files({"app/a": b"first\n"})
    contents = {draft: cluster.read_files(draft)["app/a"] for draft in list_open_drafts(cluster)}
    require(list(contents) == [resolved], f"the open drafts have app/a={list(contents.values())}")
    return "the resolution is open"


if __name__ == "__main__":
    run_script(check_queue)
