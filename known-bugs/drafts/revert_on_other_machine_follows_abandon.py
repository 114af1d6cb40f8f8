#!/usr/bin/env python3
"""The rerun of a failed `piton revert` on another machine proposes a revert that was withdrawn meanwhile.

Trigger: a revert succeeds, a second run reaches no node, the draft is abandoned, and a third run starts on another machine.
Expected: it lists nothing, as a rerun. Actual: it lists a draft, since it equals a new request after the abandon.
"""

import socket
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from report_harness import Cluster, expect_equal, run_check


def check_rerun(cluster: Cluster) -> str:
    changeset = cluster.land_files({"file": b"text\n"})
    first_machine, second_machine = ({"XDG_STATE_HOME": str(cluster.allocate_path())} for _ in range(2))
    draft = cluster.run_piton("revert", changeset, environment=first_machine).stdout.decode().strip()
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{closed_port.getsockname()[1]}"
        cluster.run_piton("revert", changeset, environment={**first_machine, "PITON_URL": url}, exit_codes=[4])
    cluster.run_piton("abandon", draft)
    cluster.run_piton("revert", changeset, environment=second_machine, exit_codes=[0, 1])
    expect_equal(len(cluster.request_json("GET", "/v1/drafts")["drafts"]), 0, "the number of open drafts")
    return "the rerun listed nothing"


if __name__ == "__main__":
    run_check(check_rerun)
