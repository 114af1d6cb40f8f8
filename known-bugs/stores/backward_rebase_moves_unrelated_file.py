#!/usr/bin/env python3
"""A rebase onto a revision older than the base moves an unrelated file without a conflict: M47 in the backward direction.

Promise: P92. history.md follows renames backward, and a file whose recorded renames end in its removal is not the unrelated file at its old path.

Trigger: after `onto`, main adds `c`, deletes `b`, and renames `c` to `b`. A draft renames that `b` to `m`, and is rebased onto `onto`.

With --control the same trees are traversed forward: the base is the older revision.
"""

from store_cluster import CheckFailure, StoreCluster, run_script

RENAMED, UNRELATED = ("".join(f"{name} {index}\n" for index in range(20)) for name in ("renamed file", "zzzzqqq"))


def check_rebase(cluster: StoreCluster, is_control: bool) -> str:
    cluster.start_stores(1)

    def create_draft(*files: dict) -> str:
        base = cluster.require_json("store-0", "GET", "/v1/main")["changeset"]
        return cluster.require_json("store-0", "POST", "/v1/drafts", cluster.create_change(base, list(files)))["changeset"]

    def land_files(*files: dict) -> str:
        draft = create_draft(*files)
        return cluster.require_json("store-0", "POST", "/v1/land", {"draft": draft, "idempotency_key": draft})["changeset"]

    def list_rename_edits(source: str, target: str) -> list[dict]:
        return [{"path": source, "delete": True}, {"path": target, "content": RENAMED, "copy_from": source}]

    if is_control:
        land_files({"path": "b", "content": RENAMED})
        draft = create_draft(*list_rename_edits("b", "m"))
        land_files(*list_rename_edits("b", "c"))
        land_files({"path": "b", "content": UNRELATED})
        onto = land_files({"path": "c", "delete": True})
    else:
        onto = land_files({"path": "b", "content": UNRELATED})
        land_files({"path": "c", "content": RENAMED})
        land_files({"path": "b", "delete": True})
        land_files(*list_rename_edits("c", "b"))
        draft = create_draft(*list_rename_edits("b", "m"))
    response = cluster.send_request("store-0", "POST", "/v1/rebase", {"draft": draft, "onto": onto})
    if response.status == 200:
        moved = cluster.send_request("store-0", "GET", f"/v1/file?rev={response.parse_json()['changeset']}&path=m")
        raise CheckFailure(f"status=200, expected a conflict; m={moved.body[:20]!r}")
    return f"status={response.status}, reasons={[item['reason'] for item in response.parse_json()['error']['conflicts']]}"


if __name__ == "__main__":
    run_script(check_rebase)
