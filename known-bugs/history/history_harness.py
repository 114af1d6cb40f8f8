"""Shared by the scripts in this directory: the --control argument, and requests that return status and JSON."""

import json
import sys
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, NoReturn

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

import report_harness  # noqa: E402
from report_harness import Cluster, expect  # noqa: E402, F401


def run_check(check: Callable[[Cluster, bool], str]) -> NoReturn:
    """Calls `check(cluster, is_control)` on a new one-store cluster."""
    is_control = sys.argv[2:] == ["--control"]
    if is_control:
        del sys.argv[2]
    report_harness.run_check(lambda cluster: check(cluster, is_control))


def post_json(cluster: Cluster, target: str, body: Any, headers: Mapping[str, str] | None = None) -> tuple[int, Any]:
    with cluster.open_response("POST", target, body, headers) as response:
        return response.status, json.loads(response.read())


def list_draft_ids(cluster: Cluster, state: str) -> list[str]:
    return [entry["changeset"] for entry in cluster.request_json("GET", "/v1/drafts", state=state)["drafts"]]


# Imported for the scripts.
__all__ = ["expect"]
