#!/usr/bin/env python3
"""The rebase of an upper draft applies a reverted lower draft again, although a resolution discarded it.

Promise: docs/history.md: the rebase of an open draft is a 409 if it would restore a lower draft that a rebase dropped.

Trigger: the lower draft lands and is reverted. Its first rebase conflicts, and the resolution takes main's content, so no
draft is listed. Main then restores the line, and the open upper draft is rebased.

Expected: a 409. Actual: a 200 with the discarded edit.

With --control the lower draft has not landed before.
"""

import sys

sys.dont_write_bytecode = True

from store_cluster import AUTHOR, CheckFailure, SetupError, StoreCluster, run_script


def check_rebase(cluster: StoreCluster, is_control: bool) -> str:
    cluster.start_stores(1)
    name = cluster.names[0]

    def post_request(endpoint: str, **body: object) -> str:
        return cluster.require_json(name, "POST", f"/v1/{endpoint}", body)["changeset"]

    def create_draft(base: str, path: str) -> str:
        return post_request("drafts", base=base, author=AUTHOR, message=path, files=[{"path": path, "content": "draft\n"}])

    def land_draft(draft: str) -> str:
        return post_request("land", draft=draft, idempotency_key=draft)

    lower = create_draft(cluster.land_file(name, "lower", "base\n")["changeset"], "lower")
    upper = create_draft(lower, "upper")
    if not is_control:
        land_draft(post_request("revert", changeset=land_draft(lower), author=AUTHOR))
    onto = cluster.land_file(name, "lower", "main\n")["changeset"]
    request = {"draft": lower, "onto": onto, "resolutions": [{"path": "lower", "content": "main\n"}]}
    if (response := cluster.send_request(name, "POST", "/v1/rebase", request)).status != 400:
        raise SetupError(f"the resolution returned {response}")
    cluster.land_file(name, "lower", "base\n")
    status = cluster.send_request(name, "POST", "/v1/rebase", {"draft": upper}).status
    if status != 409:
        raise CheckFailure(f"the rebase of the upper draft had status={status}")
    return "the rebase was rejected"


if __name__ == "__main__":
    run_script(check_rebase)
