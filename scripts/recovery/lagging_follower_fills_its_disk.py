#!/usr/bin/env python3
"""A follower that was down for more than the leader's log catches up on a disk of the documented size.

Promises: P13 and P16 (a store that was down catches up), P23 (a store with a full disk resumes by itself), and the disk size of
operations.md (Sizing): the database and "a quarter more for compaction, the snapshot, the log and the reserve".

Trigger: a follower with a database of 1,000 MiB is stopped while 296 MiB land, and then restarts with its intact disk. That disk has
2,048 MiB: the final database, a quarter more, and another 428 MiB for the log.

Expected: the snapshot does not fit beside the follower's database, so it verifies its peers, deletes its state and downloads the snapshot.
That takes less than 70 s, although the harness disables C2.

With --control the follower keeps running, and the same data fits the same disk. The script needs `unshare` and 2 GiB of memory for a tmpfs.
"""

import signal
import sys

sys.dont_write_bytecode = True

from small_disk import enter_mount_namespace, has_changeset, land_random_content, measure_free_mib, start_stores_with_small_disk
from store_cluster import CheckFailure, SetupError, StoreCluster, poll_condition, run_script, wait_until

DISK_MIB = 2048
CATCH_UP_TIMEOUT_S = 70


def check_catch_up(cluster: StoreCluster, is_control: bool) -> str:
    follower = start_stores_with_small_disk(cluster, DISK_MIB)
    # A restart flushes the follower's database, so that its later files differ from the leader's and cannot be linked.
    land_random_content(cluster, 8)
    cluster.stop_node(follower, signal.SIGTERM)
    cluster.start_node(follower)
    cluster.wait_until_ready([follower])
    landed = land_random_content(cluster, 992)
    wait_until(lambda: has_changeset(cluster, follower, landed), 60, f"the first land on {follower}")
    free_mib = measure_free_mib(cluster, follower)
    if not is_control:
        cluster.stop_node(follower, signal.SIGTERM)
    landed = land_random_content(cluster, 296)
    if not is_control:
        cluster.start_node(follower)
    if not poll_condition(lambda: has_changeset(cluster, follower, landed), CATCH_UP_TIMEOUT_S):
        raise CheckFailure(
            f"{follower} had free_mib={free_mib} and missed 296 MiB, but has not caught up after {CATCH_UP_TIMEOUT_S} s;"
            f" free_mib={measure_free_mib(cluster, follower)}, failed_download_count={cluster.read_log(follower).count(' failed: ')};"
            f" {cluster.find_log_line(follower, 'No space left')[-200:]}"
        )
    if not is_control and not cluster.find_log_line(follower, "the disk has no space|No space left"):
        raise SetupError(f"the snapshot fitted beside the database of {follower}")
    return f"{follower} has every land, with free_mib={measure_free_mib(cluster, follower)}"


if __name__ == "__main__":
    enter_mount_namespace()
    run_script(check_catch_up)
