#!/usr/bin/env python3
"""A failed `piton revert` that is run again without its local record lists a withdrawn revert again.

Trigger: the response is lost, the draft is abandoned, and the rerun has an empty state directory, as in a new container.
Expected: no open draft. Actual: one, since the rerun equals a new request.
"""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from fault_proxy import start_proxy
from report_harness import Cluster, expect_equal, run_check


def check_rerun(cluster: Cluster) -> str:
    reverted = cluster.land_files({"file": b"text\n"})
    with start_proxy(cluster.url) as proxy:
        proxy.drops_response = lambda target: target == "/v1/revert"
        environment = {"PITON_URL": proxy.url, "XDG_STATE_HOME": str(cluster.allocate_path())}
        cluster.run_piton("revert", reverted, environment=environment, exit_codes=[4])
    cluster.run_piton("abandon", cluster.request_json("GET", "/v1/drafts")["drafts"][0]["changeset"])
    cluster.run_piton("revert", reverted, environment={"XDG_STATE_HOME": str(cluster.allocate_path())}, exit_codes=None)
    expect_equal(len(cluster.request_json("GET", "/v1/drafts")["drafts"]), 0, "open drafts")
    return "the rerun listed no draft"


if __name__ == "__main__":
    run_check(check_rerun)
