"""A deployment during an upgrade: one of its two hosts still runs an earlier release."""

import copy
import os
import uuid
from pathlib import Path
from typing import Any

from deployment_harness import Deployment, Sandbox, SetupError

CURRENT_HOST, EARLIER_HOST = "host-1", "host-0"


def start_deployment(sandbox: Sandbox) -> Deployment:
    """Requests go to CURRENT_HOST by default."""
    if "PITON_EARLIER_EXECUTABLE" not in os.environ:
        raise SetupError("PITON_EARLIER_EXECUTABLE does not name the bin/piton of the release that the script names")
    upstream_names = ["store-0", "central-0", "region-0"]
    deployment = Deployment(sandbox, [*upstream_names, EARLIER_HOST, CURRENT_HOST])
    deployment.run_deploy()
    deployment.copy_node_directories()
    deployment.start_nodes(*upstream_names, CURRENT_HOST)
    deployment.start_nodes(EARLIER_HOST, executable=Path(os.environ["PITON_EARLIER_EXECUTABLE"]))
    deployment.token = deployment.issue_token()
    deployment.wait_until_serving()
    return deployment


class Client:
    """One subject's requests to one host."""

    def __init__(self, deployment: Deployment, subject: str, host: str) -> None:
        self.deployment = copy.copy(deployment)
        self.deployment.token = deployment.issue_token("--subject", subject, "--land", ".")
        self.host = host

    def send_rebase(self, draft: str, **fields: Any) -> int:
        """Returns the status."""
        return self.deployment.send_request("POST", "/v1/rebase", {"draft": draft, **fields}, node=self.host)[0]

    def post_for_changeset(self, endpoint: str, **fields: Any) -> str:
        return self.deployment.request_json("POST", f"/v1/{endpoint}", fields, node=self.host)["changeset"]

    def create_draft(self, files: dict[str, bytes], base: str | None = None) -> str:
        return self.post_for_changeset("drafts", **self.deployment.build_change(files, base))

    def land_draft(self, draft: str) -> str:
        return self.post_for_changeset("land", draft=draft, idempotency_key=uuid.uuid4().hex)

    def read_open_contents(self, path: str) -> set[bytes]:
        """Returns the content of `path` in each open draft that changes it."""
        drafts = self.deployment.request_json("GET", "/v1/drafts", node=self.host, path=path)["drafts"]
        return {self.deployment.send_request("GET", "/v1/file", path=path, rev=draft["changeset"])[1] for draft in drafts}
