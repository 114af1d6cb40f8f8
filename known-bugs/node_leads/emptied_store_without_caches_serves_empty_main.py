#!/usr/bin/env python3
"""The only store's machine is replaced, and no cache contacts the new one.

Promises: P8 and P11.
Trigger: a store without caches acknowledges a land, and restarts without its data and with its node directory as it was
deployed. A client reads main from it.
Expected: an explicit error.
Actual: it serves the empty main. Its files and its input are those of a first start.

With --control, the store loses only its data directory, and serves nothing.
"""

import shutil
import sys

sys.dont_write_bytecode = True

from store_cluster import CheckFailure, StoreCluster, run_script


def check_main(cluster: StoreCluster, is_control: bool) -> str:
    cluster.start_stores(1)
    landed = cluster.land_file("store-0", "file", "text\n")
    cluster.stop_node("store-0")
    shutil.rmtree(cluster.get_data_directory("store-0"))
    if not is_control:
        cluster.delete_started_epochs("store-0")
    cluster.start_node("store-0")
    response = cluster.send_until_final("store-0", "GET", "/v1/main")
    if response.status == 200 and response.parse_json()["changeset"] != landed["changeset"]:
        raise CheckFailure(f"main lacks an acknowledged land: {response}")
    return f"the response was {response}"


if __name__ == "__main__":
    run_script(check_main)
