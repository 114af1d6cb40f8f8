#!/usr/bin/env python3
"""The return of a lagging store stops main for good if each of the other two has one flipped bit, in the key of the same object.

Promises: P20; consensus.md (Damaged stores): "main resumes if a majority of the logs and one database are intact". A variant of S21.

Trigger: store-2 is down while the others compact their logs. One bit flips in one object's key on store-0, and on store-1 too.
store-2 has that object. Main still works. store-2 returns, and needs a snapshot. All logs and its database are intact.

Expected: main returns within 60 s with the acknowledged land.
Actual: each leader finds its damage while it sends its snapshot, and becomes a witness. No snapshot can be sent, and main is a 503.

With --control only store-0 is damaged.
"""

import os
import sys

sys.dont_write_bytecode = True

from store_cluster import CheckFailure, SetupError, StoreCluster, run_script, wait_until

RECOVERY_TIMEOUT_S = 60


def flip_bit(cluster: StoreCluster, name: str, content: bytes) -> None:
    for path in (cluster.get_data_directory(name) / "store/database/current").glob("*.blob"):
        if (offset := path.read_bytes().find(content)) >= 0:
            with path.open("r+b") as file:
                key_offset = offset - 5  # The object's header has 4 bytes, and follows the key.
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, key_offset)[0] ^ 1]), key_offset)
            return
    raise SetupError(f"no blob file of {name} has the content")


def check_recovery(cluster: StoreCluster, is_control: bool) -> str:
    cluster.start_stores(3)
    *damaged_names, lagging_name = cluster.names
    content = os.urandom(4096)
    files = [{"path": "file.bin", "blob": cluster.upload_blob(lagging_name, content)}]
    cluster.require_json(lagging_name, "POST", "/v1/land", cluster.create_change(cluster.read_main(lagging_name)["changeset"], files))
    cluster.read_main(lagging_name)
    cluster.stop_node(lagging_name)
    for _ in range(38):
        cluster.upload_blob(damaged_names[0], os.urandom(8 << 20))
    for name in damaged_names:
        first_segment = cluster.get_data_directory(name) / "store/raft/log" / f"{1:019}"
        wait_until(lambda: not first_segment.exists(), 30, f"the compaction of the log of {name}")
    for name in damaged_names[: 1 if is_control else 2]:
        flip_bit(cluster, name, content)
    landed = cluster.land_file(damaged_names[0], "last.txt", "last\n")
    cluster.start_node(lagging_name)

    response = cluster.send_until_final(lagging_name, "GET", "/v1/main", timeout_s=RECOVERY_TIMEOUT_S)
    if response.status != 200:
        statuses = {name: cluster.send_request(name, "GET", "/v1/main").status for name in cluster.names}
        raise CheckFailure(f"after {RECOVERY_TIMEOUT_S} s, GET /v1/main has statuses={statuses}")
    if response.parse_json()["changeset"] != landed["changeset"]:
        raise CheckFailure(f"{landed} was acknowledged, but GET /v1/main gives {response}")
    return "main returned with the acknowledged land"


if __name__ == "__main__":
    run_script(check_recovery)
