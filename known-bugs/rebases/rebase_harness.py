"""Shared by the scripts in this directory: resolutions, and the example merge queue."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
from collections.abc import Iterator
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
sys.path[:0] = [str(ROOT_DIRECTORY / "known-bugs" / name) for name in ("drafts", "workspace_fixes")]

from fault_proxy import start_proxy  # noqa: E402
from lead_harness import (  # noqa: E402
    WAIT_TIMEOUT_S,
    Cluster,
    check_precondition,
    land_draft,
    list_open_drafts,
    post_for_changeset,
    post_json,
    require,
    run_script,
    wait_until,
)


def resolve_draft(cluster: Cluster, draft: str, onto: str, path: str, content: str) -> str:
    return post_for_changeset(cluster, "rebase", draft=draft, onto=onto, resolutions=[{"path": path, "content": content}])


def create_two_versions(cluster: Cluster) -> tuple[str, str]:
    """Returns two drafts of one change. They write "first" and "second" to app/a, where main has "main"."""
    cluster.land_files({"app/a": b"base\n"})
    draft = cluster.create_draft({"app/a": b"draft\n"})
    onto = cluster.land_files({"app/a": b"main\n"})
    return resolve_draft(cluster, draft, onto, "app/a", "first\n"), resolve_draft(cluster, draft, onto, "app/a", "second\n")


def issue_token(cluster: Cluster, subject: str) -> str:
    result = cluster.run_piton("token", "issue", cluster.directory / "cluster", "--subject", subject, "--land", ".")
    return result.stdout.decode().strip()


@contextlib.contextmanager
def delay_queue_rebase(cluster: Cluster, subject: str) -> Iterator[None]:
    """Runs the queue as `subject`, and holds its first rebase within the context. The exit waits for its outcome."""
    arrived, released = threading.Event(), threading.Event()

    def hold_rebase(target: str) -> None:
        if target.endswith("/read-main"):  # The first request of `piton rebase --draft`.
            arrived.set()
            released.wait(WAIT_TIMEOUT_S)

    log_file = cluster.allocate_path()
    with start_proxy(cluster.url) as proxy, log_file.open("wb") as log:
        proxy.drops_request = hold_rebase
        environment = cluster.build_environment(
            PITON_TOKEN=issue_token(cluster, subject), PITON_URL=proxy.url, PATH=f"{cluster.executable.parent}:{os.environ['PATH']}"
        )
        command = [sys.executable, ROOT_DIRECTORY / "examples/merge_queue.py", "--subject", subject, "--", "true"]
        with subprocess.Popen(command, env={**os.environ, **environment}, stdout=log, stderr=log, start_new_session=True) as queue:
            try:
                check_precondition(arrived.wait(WAIT_TIMEOUT_S), f"the queue sent no rebase: {log_file.read_text()}")
                yield
                released.set()
                wait_until(log_file.read_text, "an outcome of the queue")
            finally:
                os.killpg(queue.pid, signal.SIGKILL)


# Imported for the scripts.
__all__ = ["land_draft", "list_open_drafts", "post_json", "require", "run_script"]
