#!/usr/bin/env python3
"""A mount whose helper has been killed reads new files after its token is revoked.

Promise: each connected node enforces revocations on every interface (docs/guarantees.md).
Trigger: the mount helper is killed, and the token of an existing mount is revoked.
Expected: the read fails. Actual: it succeeds, since only the helper that made a mount can end its reads.
With --control, the helper keeps running. Needs root, FUSE and Linux 6.15.
"""

import time

from access_harness import Cluster, create_secret, expect, run_check, run_process, start_mount_helper, wait_until


def check(cluster: Cluster, is_control: bool) -> str:
    content = create_secret()
    cluster.land_files({"other/project/file.txt": content, "readme": b"text\n"})
    helper = start_mount_helper(cluster)
    issued = cluster.issue_token("job")
    token, mount = issued["token"], cluster.allocate_path()
    cluster.cleanup.callback(run_process, ["umount", "--lazy", "--no-canonicalize", mount], "/", {}, None)
    cluster.run_piton("mount", mount, token=token, url=cluster.get_socket_url())
    if not is_control:
        helper.kill()
        helper.wait()
    cluster.run_piton("revoke", "--token-id", issued["token_id"])
    wait_until(lambda: cluster.send_request("GET", "/v1/main", token=token)[0] == 401, "a 401 of the host")
    time.sleep(5)
    result = run_process(["cat", mount / "other/project/file.txt"], "/", {}, None)
    expect(result.stdout != content, "the job read a new file through its mount 5 s after its host rejected its token")
    return f"the read exited {result.returncode}"


if __name__ == "__main__":
    run_check(check, needs_mount_namespace=True)
