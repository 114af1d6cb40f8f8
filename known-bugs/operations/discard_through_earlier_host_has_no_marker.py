#!/usr/bin/env python3
"""A rebase applies a reverted draft that its author has discarded through a host of 0.4.0.

Trigger: a lower draft landed and was reverted. Its author resolves it to main's version through the release 0.4.0 that
PITON_EARLIER_EXECUTABLE names, and main restores the line. Another subject rebases the upper draft.
Expected: a 409. Actual: that release lists no drop marker, so the rebase opens the discarded edit.
Control: the discard goes through a host of this release.
"""

import sys

sys.dont_write_bytecode = True

from deployment_harness import AUTHOR, Sandbox, expect, run_check
from mixed_release_harness import CURRENT_HOST, EARLIER_HOST, Client, start_deployment


def check_rebase(sandbox: Sandbox, is_control: bool) -> str:
    deployment = start_deployment(sandbox)
    author = Client(deployment, "author", CURRENT_HOST if is_control else EARLIER_HOST)
    queue = Client(deployment, "queue", CURRENT_HOST)
    deployment.land_files({"a": b"base\n"})
    lower = author.create_draft({"a": b"discarded\n"})
    upper = author.create_draft({"b": b"upper\n"}, lower)
    author.land_draft(author.post_for_changeset("revert", changeset=author.land_draft(lower), author=AUTHOR))
    onto = deployment.land_files({"a": b"main\n"})["changeset"]
    author.send_rebase(lower, onto=onto, resolutions=[{"path": "a", "content": "main\n"}])
    deployment.land_files({"a": b"base\n"})
    status = queue.send_rebase(upper)
    contents = author.read_open_contents("a")
    expect(status == 409 and not contents, f"the rebase had status={status}, and the open drafts have a={contents}")
    return f"the rebase had status={status}"


if __name__ == "__main__":
    run_check(check_rebase)
