#!/usr/bin/env python3
"""The return of a lagging store stops main for good if the same range of keys is unreadable in the tables of both other stores.

Promises: P20; consensus.md (Damaged stores): "main resumes if a majority of the logs and one database are intact". The remainder of S34.
Trigger: store-2 is down while the others land a file and compact their logs. They stop. On each, one bit flips in the footer of every
table of the column `lookups`, which has the land's idempotency key. No log and no other column has that record.
Expected: main returns with the acknowledged land. Actual: no witness can repair its snapshot.
Control: on store-1 the column `history` is damaged instead.
"""

import os
import signal
import sys

sys.dont_write_bytecode = True

from store_cluster import CheckFailure, SetupError, StoreCluster, run_script, wait_until

RECOVERY_TIMEOUT_S = 90


def damage_tables(cluster: StoreCluster, name: str, column: str) -> None:
    state = cluster.get_data_directory(name) / "store"
    files = {file.stat().st_ino: file for file in state.rglob("*.sst") if f"name{column}".encode() in file.read_bytes()}
    if not files:
        raise SetupError(f"{name} has no table of column={column}")
    for file in files.values():
        with file.open("r+b") as output:
            os.pwrite(output.fileno(), bytes([file.read_bytes()[-1] ^ 1]), file.stat().st_size - 1)


def check_recovery(cluster: StoreCluster, is_control: bool) -> str:
    cluster.start_stores(3)
    *damaged_names, lagging_name = cluster.names
    first = damaged_names[0]
    cluster.land_file(first, "first.txt", "first\n")
    wait_until(lambda: cluster.read_status(lagging_name)["raft"]["has_complete_state"], 30, "a complete log")
    cluster.stop_node(lagging_name, signal.SIGTERM)
    landed = cluster.land_file(first, "second.txt", "second\n")
    for _ in range(38):
        cluster.upload_blob(first, os.urandom(8 << 20))
    for name in damaged_names:
        first_segment = cluster.get_data_directory(name) / "store/raft/log" / f"{1:019}"
        wait_until(lambda: not first_segment.exists(), 30, f"the compaction of the log of {name}")
    for name in damaged_names:
        cluster.stop_node(name, signal.SIGTERM)
    for name, column in zip(damaged_names, ("lookups", "history" if is_control else "lookups")):
        damage_tables(cluster, name, column)
    for name in cluster.names:
        cluster.start_node(name)
    response = cluster.send_until_final(lagging_name, "GET", "/v1/main", timeout_s=RECOVERY_TIMEOUT_S)
    if response.status != 200 or response.parse_json()["changeset"] != landed["changeset"]:
        lines = [cluster.find_log_line(name, "cannot rebuild")[-90:] for name in damaged_names]
        raise CheckFailure(f"after {RECOVERY_TIMEOUT_S} s, GET /v1/main has status={response.status}; {lines}")
    return "main returned with the acknowledged land"


run_script(check_recovery)
