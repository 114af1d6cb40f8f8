#!/usr/bin/env python3
"""Through a host of 0.3.0, a delayed request of `piton commit` supersedes the draft of a later rerun.

Trigger: PITON_EARLIER_EXECUTABLE names release 0.3.0. A commit loses its response. The last request of its first rerun, a
publication without expectations, is delayed until a second rerun has exited 0.
Expected: the last draft stays open. Actual: the first rerun's draft supersedes it.
Control: the host runs this release.
"""

import itertools
import subprocess
import sys
import threading
from collections.abc import Callable
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).parents[1] / "drafts"))

from deployment_harness import Sandbox, SetupError, expect, run_check
from fault_proxy import FaultProxy, start_proxy
from mixed_release_harness import CURRENT_HOST, EARLIER_HOST, Client, start_deployment

COMMAND = ("commit", "-m", "Edit")
TIMEOUT_S = 60


def kill_at_request(author: Client, workspace: Path, proxy: FaultProxy, is_selected: Callable[[str], bool]) -> Callable[[], None]:
    """Kills COMMAND at the first selected request. Returns a function that forwards that request."""
    received, released, completed = threading.Event(), threading.Event(), threading.Event()

    def hold_request(target: str) -> bool:
        if is_selected(target):
            received.set()
            released.wait(TIMEOUT_S)
        return False

    def record_response(target: str) -> bool:
        if is_selected(target):
            completed.set()
        return False

    def release_request() -> None:
        released.set()
        if not completed.wait(TIMEOUT_S):
            raise SetupError("the held request got no response")

    proxy.drops_request, proxy.drops_response = hold_request, record_response
    deployment = author.deployment
    environment = deployment.sandbox.build_environment({"PITON_URL": proxy.url, "PITON_TOKEN": deployment.token, "PITON_DAEMON": "off"})
    with subprocess.Popen([deployment.executable, *COMMAND], cwd=workspace, env=environment) as command:
        is_received = received.wait(TIMEOUT_S)
        command.kill()
    if not is_received:
        raise SetupError("the command sent no selected request")
    return release_request


def check_rerun(sandbox: Sandbox, is_control: bool) -> str:
    deployment = start_deployment(sandbox)
    author = Client(deployment, "author", CURRENT_HOST if is_control else EARLIER_HOST)
    url = deployment.get_url(author.host)
    deployment.land_files({"a": b"base\n"})
    workspace = deployment.directory / "workspace"
    author.deployment.run_client("checkout", workspace, url=url, must_succeed=True)
    with start_proxy(url) as first_proxy, start_proxy(url) as second_proxy:
        (workspace / "a").write_text("first\n")
        kill_at_request(author, workspace, first_proxy, lambda target: target.endswith("create-draft"))()
        (workspace / "a").write_text("second\n")
        # The earlier host rejects the first publication, whose request and response are one call of the selector each.
        call_counter = itertools.count(2 if is_control else 0)
        release_request = kill_at_request(author, workspace, second_proxy, lambda target: "update" in target and next(call_counter) >= 2)
        (workspace / "a").write_text("third\n")
        author.deployment.run_client(*COMMAND, url=url, working_directory=workspace, must_succeed=True)
        release_request()
    contents = author.read_open_contents("a")
    expect(contents == {b"third\n"}, f"the open drafts have a={contents}, not the last run's content")
    return "the last run's draft stayed open"


if __name__ == "__main__":
    run_check(check_rerun)
