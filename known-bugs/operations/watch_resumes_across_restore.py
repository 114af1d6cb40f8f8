#!/usr/bin/env python3
"""P65 and P159: a watch delivers every changeset, also when resumed, and a restored cluster rejects old cursors.

Trigger: a watcher sees two lands that follow the backup. After a restore and three more lands, it reconnects with a new
token and the Last-Event-ID of its last event.
Expected: an error, or all three changesets that the watcher has not seen.
Actual: status 200 and only the third. The watcher misses two changesets, and does not learn that two others are gone.
Control: no restore.
"""

import contextlib
import http.client

from deployment_harness import Deployment, Sandbox, SetupError, expect, run_check


def read_watch(deployment: Deployment, last_event_id: str, last_changeset: str) -> tuple[int, str]:
    """Returns the status, and the stream through the event that names `last_changeset`."""
    connection = http.client.HTTPConnection(deployment.get_url().removeprefix("http://"), timeout=20)
    with contextlib.closing(connection):
        headers = {"Authorization": f"Bearer {deployment.token}", "Last-Event-ID": last_event_id}
        connection.request("GET", "/v1/watch", headers=headers)
        response = connection.getresponse()
        text = ""
        while not (last_changeset in text and text.endswith("\n\n")) and (line := response.readline()):
            text += line.decode()
        return response.status, text


def check_watch(sandbox: Sandbox, is_control: bool) -> str:
    deployment = Deployment(sandbox, ["store-0"])
    deployment.install_and_start()
    deployment.land_files({"first": b"1"})
    backup_directory = sandbox.directory / "backup"
    deployment.run_client("backup", backup_directory)
    old_ids = [deployment.land_files({f"old-{index}": b"1"})["changeset"] for index in range(2)]
    status, text = read_watch(deployment, "0", old_ids[-1])
    if status != 200:
        raise SetupError(f"the first watch gave status {status}: {text}")
    event_id = [line[3:].strip() for line in text.splitlines() if line.startswith("id:")][-1]
    if not is_control:
        deployment.restore_backup(backup_directory)
    new_ids = [deployment.land_files({f"new-{index}": b"1"})["changeset"] for index in range(3)]
    status, text = read_watch(deployment, event_id, new_ids[-1])
    if status != 200:
        expect(not is_control, f"the resumed watch gave status {status}")
        return f"the resumed watch gave status {status}"
    missing_count = sum(f'"changeset":"{changeset}"' not in text for changeset in new_ids)
    expect(missing_count == 0, f"the watch with Last-Event-ID={event_id} gave 200 and skipped {missing_count} of 3 changesets")
    return "the resumed watch delivered all 3 changesets"


if __name__ == "__main__":
    run_check(check_watch)
