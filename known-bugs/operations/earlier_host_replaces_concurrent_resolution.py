#!/usr/bin/env python3
"""A rebase through a host of 0.4.0 replaces a concurrent resolution of the stack's top draft.

Trigger: the author resolves the top draft onto the open rebase of the lower one. Meanwhile another subject rebases the stack
through the release 0.4.0 that PITON_EARLIER_EXECUTABLE names. The script repeats that race.
Expected: the resolution stays open. Actual: that release sends no expectation for the top draft, and opens the old content.
Control: the rebase goes through a host of this release.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True

from deployment_harness import Sandbox, expect, run_check
from mixed_release_harness import CURRENT_HOST, EARLIER_HOST, Client, start_deployment

ATTEMPT_COUNT = 60


def check_rebase(sandbox: Sandbox, is_control: bool) -> str:
    deployment = start_deployment(sandbox)
    author = Client(deployment, "author", CURRENT_HOST)
    queue = Client(deployment, "queue", CURRENT_HOST if is_control else EARLIER_HOST)
    resolution_count = 0
    for attempt_index in range(ATTEMPT_COUNT):
        path = f"file-{attempt_index}"
        deployment.land_files({path: b"base\n"})
        lower = author.create_draft({f"lower-{attempt_index}": b"lower\n"})
        upper = author.create_draft({path: b"old\n"}, lower)
        deployment.land_files({path: b"main\n"})
        onto = author.post_for_changeset("rebase", draft=lower)
        deployment.land_files({path: b"base\n"})
        with ThreadPoolExecutor(1) as executor:
            resolution = executor.submit(author.send_rebase, upper, onto=onto, resolutions=[{"path": path, "content": "resolved\n"}])
            time.sleep(0.001 * (attempt_index % 10))
            status = queue.send_rebase(upper)
        if resolution.result() == 200:
            resolution_count += 1
            contents = author.read_open_contents(path)
            expect(contents == {b"resolved\n"}, f"the rebase had status={status}, and the open drafts have {path}={contents}")
    return f"each resolution stayed open; resolution_count={resolution_count}"


if __name__ == "__main__":
    run_check(check_rebase)
