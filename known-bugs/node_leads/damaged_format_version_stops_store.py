#!/usr/bin/env python3
"""A flipped bit that raises format_version stops a store at every start.

Promise: P20 (a damaged store recovers from its peers by itself).
Trigger: one of three stores restarts with format_version 3 instead of 1 in format.toml.
Expected: it becomes ready.
Actual: it exits, and reports a newer format.

With --control, the bit flips in the key's name.
"""

import sys

sys.dont_write_bytecode = True

from store_cluster import CheckFailure, StoreCluster, run_script, wait_until


def check_recovery(cluster: StoreCluster, is_control: bool) -> str:
    cluster.start_stores(3)
    cluster.land_file("store-0", "file", "text\n")
    cluster.stop_node("store-0")
    marker = cluster.get_data_directory("store-0") / "format.toml"
    marker.write_text(marker.read_text().replace("format_version = 1", "gormat_version = 1" if is_control else "format_version = 3"))
    cluster.start_node("store-0")
    process = cluster.processes["store-0"]
    wait_until(lambda: process.poll() is not None or cluster.is_ready("store-0"), 90, "store-0 to exit or be ready")
    if process.poll() is not None:
        raise CheckFailure(f"store-0 exited: {cluster.read_log('store-0').splitlines()[-1]}")
    return "store-0 is ready"


if __name__ == "__main__":
    run_script(check_recovery)
