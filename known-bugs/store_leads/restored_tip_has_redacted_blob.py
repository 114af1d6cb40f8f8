#!/usr/bin/env python3
"""After `restore --to-sequence`, main's tip can have a blob that was redacted later.

Promise: "main's tip never has a redacted blob" (docs/guarantees.md, Access).
Trigger: a secret lands, is removed and redacted, and the bucket is restored to the sequence that added it.
Expected: the restore refuses, or the tip has no redacted file. Actual: it exits 0, and that file of the tip is a 410.
Control: the restore ends after the removal. Needs nothing else.
"""

from bucket_support import require_piton, start_restored_store
from storage_harness import CheckFailure, SetupError, StoreCluster, run_script


def check_restore(cluster: StoreCluster, is_control: bool) -> str:
    cluster.deploy_with_bucket(1)
    cluster.start_stores()
    name = cluster.names[0]
    secret_id = cluster.upload_blob(name, b"the secret\n")
    lands = [cluster.land_files(name, [{"path": "file", **content}]) for content in ({"blob": secret_id}, {"content": "removed"})]
    require_piton(cluster, name, "redact", secret_id)
    cluster.wait_until_archived()
    try:
        name = start_restored_store(cluster, "--to-sequence", lands[is_control]["sequence"])
    except SetupError as refusal:
        if is_control or "redacted" not in str(refusal):
            raise
        return f"the restore refused: {refusal}"
    response = cluster.send_until_final(name, "GET", "/v1/file?path=file")
    if response.status == 410:
        raise CheckFailure(f"a file of main's tip returns {response}")
    return f"the file at the tip returns status={response.status}"


if __name__ == "__main__":
    run_script(check_restore)
