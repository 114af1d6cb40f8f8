#!/usr/bin/env python3
"""Three evicting stores import and serve a history five times the size of each disk, and one of them is replaced under load.

Each store has a tmpfs of 1 GiB. The Git repository has 5 GiB: commits that edit text files and replace incompressible assets.
After the import, writers land text and assets while readers compare files at random old commits with Git's blob ids.

Expected: no wrong byte or status, no stopped store, and a passing `piton verify`. With --control the stores do not evict, and the
script fails once their disks are full. It needs `unshare`, 3 GiB of memory for the disks, and 20 GiB in TMPDIR for Git and the bucket.
"""

import collections
import hashlib
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from pathlib import Path

sys.dont_write_bytecode = True

import store_cluster
from small_disk import MIB, enter_mount_namespace, measure_free_mib, mount_disk
from store_cluster import TRANSIENT_STATUSES, CheckFailure, StoreCluster, run_script

DISK_MIB = 1024
HISTORY_MIB = 5 * DISK_MIB + 64
LOAD_DURATION_S = 30


def generate_repository(directory: Path) -> list[str]:
    """Returns the commit ids, oldest first."""
    subprocess.run(["git", "init", "-q", "--bare", "-b", "main", directory], check=True)
    generator = random.Random(1)
    texts: dict[str, bytes] = collections.defaultdict(bytes)
    command = ["git", "-C", directory, "-c", "core.compression=0", "fast-import", "--quiet", "--depth=0"]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as process:
        size_bytes = commit_count = 0
        while size_bytes < HISTORY_MIB * MIB:
            commit_count += 1
            files = {f"assets/{generator.randrange(40)}.bin": generator.randbytes(int(generator.expovariate(1 / MIB)))}
            size_bytes += sum(map(len, files.values()))
            for _ in range(generator.randint(1, 6)):
                path = f"src/{generator.randrange(30)}/{int(generator.paretovariate(0.5)) % 100}.txt"
                files[path] = texts[path] = texts[path] + f"line of commit {commit_count}\n".encode()
            process.stdin.write(f"commit refs/heads/main\ncommitter Ada <ada@example.com> {1_500_000_000 + commit_count} +0000\ndata 2\nm\n".encode())
            for path, content in files.items():
                process.stdin.write(f"M 100644 inline {path}\ndata {len(content)}\n".encode() + content + b"\n")
    return subprocess.check_output(["git", "-C", directory, "rev-list", "--reverse", "main"], text=True).split()


class Load:
    """Threads that run until `stop_threads`, and count their outcomes."""

    def __init__(self, cluster: StoreCluster, repository: Path, commits: list[str]) -> None:
        self.cluster, self.repository, self.commits = cluster, repository, commits
        self.counts: collections.Counter[str] = collections.Counter()
        self.failures: list[str] = []
        self.min_free_mib = DISK_MIB
        self.is_stopped = threading.Event()
        self.threads: list[threading.Thread] = []

    def start_thread(self, step: Callable[[], None], pause_s: float) -> None:
        def run_steps() -> None:
            try:
                while not self.is_stopped.wait(pause_s):
                    step()
            except Exception as error:
                self.failures.append(repr(error))

        self.threads.append(threading.Thread(target=run_steps, daemon=True))
        self.threads[-1].start()

    def stop_threads(self) -> None:
        self.is_stopped.set()
        for thread in self.threads:
            thread.join()

    def sample_disks(self) -> None:
        self.min_free_mib = min(self.min_free_mib, *(measure_free_mib(self.cluster, name) for name in self.cluster.names))

    def read_old_file(self) -> None:
        sequence = random.randrange(len(self.commits)) + 1
        directory = random.choice(["assets", "src"])
        listing = subprocess.check_output(["git", "-C", self.repository, "ls-tree", "-r", self.commits[sequence - 1], directory], text=True)
        _, _, expected_id, path = random.choice(listing.splitlines()).split()
        response = self.cluster.send_request(random.choice(self.cluster.names), "GET", f"/v1/file?rev={sequence}&path={path}")
        self.counts[f"read_{response.status}"] += 1
        actual_id = hashlib.sha1(b"blob %d\0" % len(response.body) + response.body).hexdigest()
        if response.status not in TRANSIENT_STATUSES and (response.status != 200 or actual_id != expected_id):
            raise CheckFailure(f"path={path} at sequence={sequence} returned {response}")

    def land_change(self) -> None:
        name = random.choice(self.cluster.names[:2])
        files = [{"path": f"live/{threading.get_ident()}.txt", "content": os.urandom(16).hex()}]
        if random.random() < 0.2:
            files.append({"path": f"live/{threading.get_ident()}.bin", "blob": self.cluster.upload_blob(name, os.urandom(MIB))})
        self.cluster.require_json(name, "POST", "/v1/land", self.cluster.create_change(self.cluster.read_main(name)["changeset"], files))
        self.counts["land"] += 1


def check_history(cluster: StoreCluster, is_control: bool) -> str:
    repository, bucket = cluster.directory / "repository.git", cluster.directory / "bucket"
    commits = generate_repository(repository)
    bucket.mkdir()
    cluster.environment["PITON_JAVA_OPTIONS"] = "-Xmx768m -XX:ActiveProcessorCount=8"
    cluster.deploy_stores(3, f'[bucket]\nurl = "file://{bucket}"\nevict = {str(not is_control).lower()}\n')
    for name in cluster.names:
        mount_disk(cluster, name, DISK_MIB)
        cluster.start_node(name)
    cluster.run_piton("cluster", "init", cluster.deployment)
    cluster.wait_until_ready(cluster.names)
    load = Load(cluster, repository, commits)
    load.start_thread(load.sample_disks, 0.1)
    start_s = time.monotonic()
    result = cluster.run_piton("import", repository, store_name=cluster.names[0], timeout_s=900)
    if result.returncode != 0:
        raise CheckFailure(f"the import exited {result.returncode}: {result.stderr[-400:]}")
    import_s = time.monotonic() - start_s
    for _ in range(2):
        load.start_thread(load.land_change, 0.03)
        load.start_thread(load.read_old_file, 0)
    time.sleep(LOAD_DURATION_S)
    replaced = cluster.names[2]
    cluster.hand_over(replaced)
    cluster.stop_node(replaced)
    for entry in cluster.get_data_directory(replaced).iterdir():
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
    start_s = time.monotonic()
    cluster.start_node(replaced)
    cluster.wait_until_ready([replaced])
    replacement_s = time.monotonic() - start_s
    time.sleep(LOAD_DURATION_S)
    load.stop_threads()
    verification = cluster.run_piton("verify", "--full", store_name=cluster.names[0])
    load.failures += [f"{name} has stopped" for name, process in cluster.processes.items() if process.poll() is not None]
    if load.failures or verification.returncode != 0 or not load.counts["read_200"]:
        raise CheckFailure(f"{load.failures}, {dict(load.counts)}; verify: {(verification.stdout + verification.stderr)[-400:]}")
    bucket_mib = sum(file.stat().st_size for file in bucket.rglob("*")) // MIB
    return (
        f"commit_count={len(commits)} import_s={import_s:.0f} replacement_s={replacement_s:.0f}"
        f" min_free_mib={load.min_free_mib} bucket_mib={bucket_mib} {dict(load.counts)}"
    )


if __name__ == "__main__":
    enter_mount_namespace()
    store_cluster.TIME_LIMIT_S = 1500
    run_script(check_history)
