#!/usr/bin/env python3
"""The resolution of a stack is a 400 if a lower draft has other files at every path of the resolved file.

Promise: docs/history.md: with resolutions, the response is the merge with those paths replaced.

Trigger: the lower draft moves `f` to `tools`, where main has a directory, and puts a new file at `f`. The upper draft moves
`tools` over `notes`, which the lower draft still has.

Expected: a 200. Actual: a 400 that asks to rebase the lower draft first.

With --control the upper draft moves `tools` to a free path.
"""

import sys

sys.dont_write_bytecode = True

from store_cluster import AUTHOR, CheckFailure, SetupError, StoreCluster, run_script

TEXT = "".join(f"line {index}\n" for index in range(30))


def check_rebase(cluster: StoreCluster, is_control: bool) -> str:
    cluster.start_stores(1)
    name = cluster.names[0]

    def create_draft(base: str, *files: dict[str, object]) -> str:
        request = {"base": base, "author": AUTHOR, "message": "Move", "files": files}
        return cluster.require_json(name, "POST", "/v1/drafts", request)["changeset"]

    target = "free" if is_control else "notes"
    cluster.land_file(name, "notes", "notes\n")
    lower = create_draft(
        cluster.land_file(name, "f", TEXT)["changeset"],
        {"path": "tools", "content": TEXT, "copy_from": "f"},
        {"path": "f", "content": "new\n", "copy_from": "notes"},
    )
    upper = create_draft(lower, {"path": "tools", "delete": True}, {"path": target, "content": TEXT, "copy_from": "tools"})
    cluster.land_file(name, "f", TEXT + "main\n")
    request = {"draft": upper, "onto": cluster.land_file(name, "tools/run", "")["changeset"]}
    if (response := cluster.send_request(name, "POST", "/v1/rebase", request)).status != 409:
        raise SetupError(f"the rebase returned {response}")
    resolutions = [{"path": target, "content": TEXT + "main\n"}]
    response = cluster.send_request(name, "POST", "/v1/rebase", {**request, "resolutions": resolutions})
    if response.status != 200:
        raise CheckFailure(f"the resolution returned {response}")
    return "the resolution was accepted"


if __name__ == "__main__":
    run_script(check_rebase)
