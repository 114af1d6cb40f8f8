#!/usr/bin/env python3
"""After a reboot, a job gets the edit of another job that had mounted on the same directory.

Trigger: two mount namespaces mount on one directory, and only the first edits. After the reboot the second mounts.
In the control each has its own directory.
Expected: the second job does not get the edit.
Needs: root, unshare, nsenter, and a kernel for mounts.
"""

from mount_harness import Cluster, expect, kill_process, run_check


def check_behavior(cluster: Cluster, has_trigger: bool) -> str:
    cluster.land_files({"README": b"base\n"})
    first_directory = cluster.allocate_path()
    second_directory = first_directory if has_trigger else cluster.allocate_path()
    helper, jobs = cluster.start_mount_helper(), [cluster.start_container(), cluster.start_container()]
    jobs[0].run_shell(f"piton mount {first_directory}; echo edit > {first_directory}/README")
    jobs[1].run_shell(f"piton mount {second_directory}")
    kill_process(helper.pid)
    cluster.kill_node("host")
    for job in jobs:
        job.stop()
    cluster.change_boot_id()
    cluster.start_mount_helper()
    cluster.start_node("host")
    cluster.run_shell("for attempt in $(seq 100); do piton cat README && exit; sleep 0.5; done; exit 1")
    script = f"piton mount {second_directory} >&2 || true; cat {second_directory}/README"
    content = cluster.start_container().run_shell(script, exit_codes=None).stdout
    expect(content != "edit\n", "the second job got the first one's edit")
    return "the second job did not get the edit"


if __name__ == "__main__":
    run_check(check_behavior)
