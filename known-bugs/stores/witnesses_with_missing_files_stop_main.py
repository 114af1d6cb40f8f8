#!/usr/bin/env python3
"""The return of a lagging store stops main for good, although every record is readable on one of the two witnesses.

Promises: P20; consensus.md (Damaged stores): "main resumes if a majority of the logs and one database are intact", and only
"damage that leaves the same record unreadable on every witness" is a known issue. A remainder of S34.
Trigger: store-2 is down while the others compact their logs. They stop and are damaged, by the variable CASE, in different records:
  missing  each loses one blob file, from its database and its snapshot (default)
  current  each has a damaged CURRENT in its database, and one flipped bit in an object's content
Expected: main returns with the acknowledged land and both files. Actual: no witness can repair its snapshot.
Control: `missing` truncates those files to half instead; `current` leaves CURRENT intact.
"""

import os
import signal
import sys

sys.dont_write_bytecode = True

from store_cluster import CheckFailure, SetupError, StoreCluster, run_script, wait_until

RECOVERY_TIMEOUT_S = 60


def damage_store(cluster: StoreCluster, name: str, content: bytes, case: str, is_control: bool) -> None:
    state = cluster.get_data_directory(name) / "store"
    for file in state.glob("raft/snapshots/*/files/*.blob"):
        if (offset := file.read_bytes().find(content)) >= 0:
            break
    else:
        raise SetupError(f"no blob file of the snapshot of {name} has the content")
    if case == "current":
        with file.open("r+b") as output:
            os.pwrite(output.fileno(), bytes([content[0] ^ 1]), offset)
        if not is_control:
            (state / "database/current/CURRENT").write_text("")
    elif is_control:
        os.truncate(file, file.stat().st_size // 2)
    else:
        file.unlink()
        (state / "database/current" / file.name).unlink()


def check_recovery(cluster: StoreCluster, is_control: bool) -> str:
    case = os.environ.get("CASE", "missing")
    cluster.start_stores(3)
    *damaged_names, lagging_name = cluster.names
    first = damaged_names[0]
    cluster.land_file(first, "first.txt", "first\n")
    wait_until(lambda: cluster.read_status(lagging_name)["raft"]["has_complete_state"], 30, "a complete log")
    # A restart changes the file numbers. Identical files of two stores would complete each other in the download.
    cluster.stop_node(damaged_names[1], signal.SIGTERM)
    cluster.start_node(damaged_names[1])
    cluster.wait_until_ready(cluster.names)
    cluster.stop_node(lagging_name, signal.SIGTERM)
    contents = {name: os.urandom(4096) for name in damaged_names}
    for name, content in contents.items():
        files = [{"path": name, "blob": cluster.upload_blob(first, content)}]
        landed = cluster.require_json(first, "POST", "/v1/land", cluster.create_change(cluster.read_main(first)["changeset"], files))
        for _ in range(19):
            cluster.upload_blob(first, os.urandom(8 << 20))
    for name in damaged_names:
        first_segment = cluster.get_data_directory(name) / "store/raft/log" / f"{1:019}"
        wait_until(lambda: not first_segment.exists(), 30, f"the compaction of the log of {name}")
    for name in damaged_names:
        cluster.stop_node(name, signal.SIGTERM)
    for name in damaged_names:
        damage_store(cluster, name, contents[name], case, is_control)
    for name in cluster.names:
        cluster.start_node(name)
    response = cluster.send_until_final(lagging_name, "GET", "/v1/main", timeout_s=RECOVERY_TIMEOUT_S)
    if response.status != 200 or response.parse_json()["changeset"] != landed["changeset"]:
        lines = [cluster.find_log_line(name, "cannot rebuild")[-90:] for name in damaged_names]
        raise CheckFailure(f"case={case}: after {RECOVERY_TIMEOUT_S} s, GET /v1/main has status={response.status}; {lines}")
    for name, content in contents.items():
        if cluster.send_until_final(lagging_name, "GET", f"/v1/file?path={name}").body != content:
            raise CheckFailure(f"case={case}: path={name} differs")
    return f"case={case}: main returned with the acknowledged land"


run_script(check_recovery)
