#!/usr/bin/env python3
"""The rebase of a queue that read a draft before its author discarded it opens that draft again.

Trigger: the author resolves the draft to main's version, and main restores the line. Then a queue's rebase arrives. The queue either
has the author's subject and omits `as_author`, or has another subject and abandoned its own rebase before the discard.
Expected: no open draft. Actual: a 200, since each request equals one that the documents permit.
"""

import copy
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from report_harness import Cluster, expect_equal, run_check


def is_reopened(author: Cluster, queue: Cluster, path: str, abandons_rebase: bool) -> bool:
    author.land_files({path: b"base\n"})
    draft = author.create_draft({path: b"discarded\n"})
    if abandons_rebase:
        author.land_files({"other": b"text\n"})
        rebased = queue.request_json("POST", "/v1/rebase", {"draft": draft})["changeset"]
        queue.request_json("POST", "/v1/drafts/abandon", {"draft": rebased})
    onto = author.land_files({path: b"main\n"})
    author.send_request("POST", "/v1/rebase", {"draft": draft, "onto": onto, "resolutions": [{"path": path, "content": "main\n"}]})
    author.land_files({path: b"base\n"})
    expect_equal(author.request_json("GET", "/v1/drafts", path=path)["drafts"], [], "the open drafts after the discard")
    queue.send_request("POST", "/v1/rebase", {"draft": draft})
    return bool(author.request_json("GET", "/v1/drafts", path=path)["drafts"])


def check_rebases(cluster: Cluster) -> str:
    queue = copy.copy(cluster)
    queue.token = cluster.run_piton("token", "issue", cluster.directory / "cluster", "--subject", "queue", "--land", ".").stdout.decode().strip()
    results = [is_reopened(cluster, cluster, "a", False), is_reopened(cluster, queue, "b", True)]
    expect_equal(results, [False, False], "reopened with the author's subject, and after an abandoned rebase")
    return "no rebase reopened its draft"


if __name__ == "__main__":
    run_check(check_rebases)
