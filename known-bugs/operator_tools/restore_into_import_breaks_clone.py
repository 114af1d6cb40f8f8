#!/usr/bin/env python3
"""After `restore --to-sequence` into the middle of an import, a full `git clone` is refused.

Promise: a restore "needs nothing else", and reaches any sequence (docs/bucket.md).
Trigger: a history with a merge is imported, and the bucket is restored to the merge, which is not the import's last commit.
Expected: `git clone` works. Actual: Piton lacks the original Git objects, which the import archived after its last land.
Control: the restore has everything. Needs git.
"""

import base64
import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.parse
import uuid
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, NoReturn

sys.dont_write_bytecode = True

COMMAND_TIMEOUT_S = 120
READY_TIMEOUT_S = 120
TIME_LIMIT_S = 280
JAVA_OPTIONS = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
AUTHOR = "Tester <tester@example.com>"
# Below the ephemeral range.
PORT_RANGE = range(20000, 24000)

Result = subprocess.CompletedProcess[str]


class CheckFailure(Exception):
    """The actual behavior differs from the expected behavior."""


class SetupError(Exception):
    """A step that precedes the check failed."""


def expect(condition: object, message: str) -> None:
    if not condition:
        raise CheckFailure(message)


def get_previous_release() -> Path:
    if not os.environ.get("PITON_PREVIOUS"):
        raise SetupError("PITON_PREVIOUS must name bin/piton of release 0.6.0")
    return Path(os.environ["PITON_PREVIOUS"]).absolute()


def format_result(result: Result) -> str:
    return f"exit code {result.returncode}: {(result.stdout + ' ' + result.stderr).strip()[-400:]}"


def wait_until(condition: Callable[[], object], timeout_s: float) -> bool:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


class Sandbox:
    """Owns a temporary directory and every node process."""

    def __init__(self, executable: Path) -> None:
        self.executable = executable
        self.directory = Path(tempfile.mkdtemp(prefix="ops-"))
        self.processes: list[subprocess.Popen[bytes]] = []
        self.allocated_ports: set[int] = set()

    def allocate_port(self) -> int:
        while True:
            port = random.choice(PORT_RANGE)
            with socket.socket() as probe, contextlib.suppress(OSError):
                probe.bind(("127.0.0.1", port))
                if port not in self.allocated_ports:
                    self.allocated_ports.add(port)
                    return port

    def build_environment(self, overrides: Mapping[str, str] | None = None) -> dict[str, str]:
        inherited = {name: value for name, value in os.environ.items() if not name.startswith("PITON_")}
        # A client daemon exits when its socket in XDG_RUNTIME_DIR is deleted.
        defaults = {"PITON_AUTHOR": AUTHOR, "XDG_RUNTIME_DIR": str(self.directory), "PITON_JAVA_OPTIONS": JAVA_OPTIONS}
        return {**inherited, **defaults, **(overrides or {})}

    def run_piton(
        self,
        *arguments: Any,
        environment: Mapping[str, str] | None = None,
        working_directory: Path | None = None,
        executable: Path | None = None,
        must_succeed: bool = True,
        timeout_s: float = COMMAND_TIMEOUT_S,
    ) -> Result:
        """Runs a command. Output goes to files, which a daemon cannot hold open."""
        command = [str(executable or self.executable), *map(str, arguments)]
        with tempfile.TemporaryFile() as stdout, tempfile.TemporaryFile() as stderr:
            exit_code = subprocess.run(
                command,
                cwd=working_directory or self.directory,
                env=self.build_environment(environment),
                stdin=subprocess.DEVNULL,
                stdout=stdout,
                stderr=stderr,
                timeout=timeout_s,
                check=False,
            ).returncode
            stdout.seek(0)
            stderr.seek(0)
            output, errors = (stream.read().decode(errors="replace") for stream in (stdout, stderr))
        result = subprocess.CompletedProcess(command, exit_code, output, errors)
        if must_succeed and exit_code != 0:
            raise SetupError(f"`piton {arguments[0]}` gave {format_result(result)}")
        return result

    def close(self) -> None:
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()
        shutil.rmtree(self.directory, ignore_errors=True)


class Deployment:
    """A topology, its output directory, and one copy of each node's directory under config_directory."""

    def __init__(self, sandbox: Sandbox, node_names: list[str]) -> None:
        self.sandbox = sandbox
        self.executable = sandbox.executable
        self.directory = Path(tempfile.mkdtemp(prefix="d", dir=sandbox.directory))
        self.output_directory = self.directory / "deployment"
        self.nodes: dict[str, dict[str, Any]] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.config_directories: dict[str, Path] = {}
        self.token = ""
        self.topology_header = ""
        for name in node_names:
            self.add_node(name)

    def add_node(self, name: str, region: int = 0) -> None:
        """Adds a node to the topology. `name` is ROLE-INDEX."""
        role = name.split("-")[0]
        node = {
            "name": name,
            "role": role,
            "region": region,
            "address": "127.0.0.1",
            "tls_port": self.sandbox.allocate_port(),
            "http_port": self.sandbox.allocate_port(),
            "data_directory": str(self.directory / "data" / name),
        }
        if role == "store":
            node["raft_port"] = self.sandbox.allocate_port()
        if role == "host":
            node["socket"] = str(self.directory / f"{name}.sock")
        self.nodes[name] = node

    def write_topology(self) -> Path:
        topology_file = self.directory / "topology.toml"
        tables = (
            "[[nodes]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in node.items())
            for node in self.nodes.values()
        )
        topology_file.write_text(self.topology_header + "\n".join(tables))
        return topology_file

    def run_deploy(self, *options: str) -> dict[str, str]:
        """Writes the topology, runs `piton deploy`, and returns each node's action."""
        arguments = ["deploy", self.write_topology(), self.output_directory, "--json", *options]
        result = self.sandbox.run_piton(*arguments, executable=self.executable)
        return {node["name"]: node["action"].lower() for node in json.loads(result.stdout)["nodes"]}

    def copy_node_directories(self, *names: str) -> None:
        for name in names or self.nodes:
            source = self.output_directory / "nodes" / name
            shutil.copytree(source, self.get_config_file(name).parent, dirs_exist_ok=True, copy_function=shutil.copy)

    def issue_token(self, *options: str) -> str:
        arguments = ["token", "issue", self.output_directory, *(options or ("--subject", "operator", "--admin"))]
        return self.sandbox.run_piton(*arguments, executable=self.executable).stdout.strip()

    def initialize_cluster(self) -> None:
        """Runs `piton cluster init`. A release without that command exits 2."""
        arguments = ["cluster", "init", self.output_directory]
        result = self.sandbox.run_piton(*arguments, executable=self.executable, must_succeed=False)
        if result.returncode not in (0, 2):
            raise SetupError(f"`piton cluster init` gave {format_result(result)}")

    def install_and_start(self) -> None:
        self.run_deploy()
        self.copy_node_directories()
        self.start_nodes()
        self.initialize_cluster()
        self.token = self.issue_token()
        self.wait_until_serving()

    def get_config_file(self, name: str) -> Path:
        return self.config_directories.get(name, self.directory / "etc" / name) / "node.toml"

    def get_data_directory(self, name: str) -> Path:
        return Path(self.nodes[name]["data_directory"])

    def get_url(self, name: str | None = None) -> str:
        """Returns the URL of `name`, by default of the last node in the topology."""
        return f"http://127.0.0.1:{self.nodes[name or list(self.nodes)[-1]]['http_port']}"

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def start_nodes(self, *names: str, executable: Path | None = None) -> None:
        for name in names or self.nodes:
            with open(self.directory / f"{name}.log", "ab") as log:
                process = subprocess.Popen(
                    [executable or self.executable, "serve", "--config", self.get_config_file(name)],
                    env=self.sandbox.build_environment(),
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                )
            self.sandbox.processes.append(process)
            self.processes[name] = process

    def stop_nodes(self, *names: str, signal_number: int = signal.SIGTERM) -> list[int]:
        """Returns the exit codes."""
        processes = [self.processes.pop(name) for name in names or list(self.processes)]
        for process in processes:
            process.send_signal(signal_number)
        return [process.wait(COMMAND_TIMEOUT_S) for process in processes]

    def is_healthy(self, name: str) -> bool:
        try:
            return self.send_request("GET", "/healthz", node=name)[0] == 200
        except (OSError, http.client.HTTPException):
            return False

    def wait_until_healthy(self, *names: str) -> None:
        for name in names or list(self.processes):
            process = self.processes[name]
            wait_until(lambda: process.poll() is not None or self.is_healthy(name), READY_TIMEOUT_S)
            if not self.is_healthy(name) and not wait_until(lambda: self.is_healthy(name), 5):
                raise SetupError(f"node={name} is not ready; its log ends: {self.read_log(name)[-400:]}")

    def wait_until_serving(self) -> None:
        self.wait_until_healthy()
        if not wait_until(lambda: self.send_request("GET", "/v1/main")[0] == 200, READY_TIMEOUT_S):
            raise SetupError(f"GET /v1/main gave {self.send_request('GET', '/v1/main')}")

    def send_request(
        self,
        method: str,
        endpoint: str,
        body: Any = None,
        node: str | None = None,
        headers: Mapping[str, str] | None = None,
        **query: Any,
    ) -> tuple[int, bytes]:
        connection = http.client.HTTPConnection(urllib.parse.urlsplit(self.get_url(node)).netloc, timeout=60)
        with contextlib.closing(connection):
            target = f"{endpoint}?{urllib.parse.urlencode(query, doseq=True)}" if query else endpoint
            defaults = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
            content = body if body is None or isinstance(body, bytes) else json.dumps(body)
            connection.request(method, target, content, {**defaults, **(headers or {})})
            response = connection.getresponse()
            return response.status, response.read()

    def request_json(self, method: str, endpoint: str, body: Any = None, **options: Any) -> Any:
        """Repeats the request after a 429 or a 503, so `body` must be safe to repeat."""
        deadline = time.monotonic() + 40
        while (response := self.send_request(method, endpoint, body, **options))[0] in (429, 503):
            if time.monotonic() > deadline:
                break
            time.sleep(0.3)
        if response[0] != 200:
            raise SetupError(f"{method} {endpoint} gave status {response[0]}: {response[1][:300]!r}")
        return json.loads(response[1])

    def build_change(self, files: Mapping[str, bytes], base: str | None = None) -> dict[str, Any]:
        return {
            "base": base or self.request_json("GET", "/v1/main")["changeset"],
            "author": AUTHOR,
            "message": "change",
            "files": [
                {"path": path, "content_base64": base64.b64encode(content).decode()} for path, content in files.items()
            ],
        }

    def land_files(self, files: Mapping[str, bytes]) -> dict[str, Any]:
        return self.request_json("POST", "/v1/land", {**self.build_change(files), "idempotency_key": uuid.uuid4().hex})

    def run_client(self, *arguments: Any, url: str | None = None, **options: Any) -> Result:
        environment = {"PITON_URL": url or self.get_url(), "PITON_TOKEN": self.token, **options.pop("environment", {})}
        options.setdefault("executable", self.executable)
        return self.sandbox.run_piton(*arguments, environment=environment, **options)

    def read_cluster_status(self) -> dict[str, Any]:
        return json.loads(self.sandbox.run_piton("cluster", "status", self.output_directory, "--json").stdout)

    def upgrade_nodes(self, *names: str) -> None:
        """Restarts each node with the release under test, as in "Upgrading" of docs/operations.md."""
        for name in names:
            self.stop_nodes(name)
            self.start_nodes(name, executable=self.sandbox.executable)
            self.wait_until_healthy(name)

    def prepare_restore(self) -> None:
        """Follows steps 1 and 2 of "Restore" in docs/operations.md."""
        self.stop_nodes(signal_number=signal.SIGKILL)
        for name in self.list_stores():
            shutil.rmtree(self.get_data_directory(name))
        self.output_directory = Path(tempfile.mkdtemp(prefix="deployment", dir=self.directory))
        self.run_deploy()
        self.copy_node_directories()

    def restore_backup(self, backup_directory: Path) -> None:
        """Follows every step of "Restore" in docs/operations.md."""
        self.prepare_restore()
        for name in self.list_stores():
            self.run_client("restore", backup_directory, "--config", self.get_config_file(name))
        self.start_nodes()
        self.initialize_cluster()
        self.token = self.issue_token()
        self.wait_until_serving()

    def corrupt_stored_content(self, name: str, content: bytes) -> None:
        """Flips one bit of `content`, which is incompressible, in a flushed database file of the store `name`."""
        for file in (self.get_data_directory(name) / "store/database/current").glob("*.blob"):
            offset = file.read_bytes().find(content[100:164])
            if offset >= 0:
                with open(file, "r+b") as stream:
                    stream.seek(offset)
                    stream.write(bytes([content[100] ^ 1]))
                return
        raise SetupError(f"no database file of store={name} has the content")

    def list_stores(self) -> list[str]:
        return [name for name, node in self.nodes.items() if node["role"] == "store"]


def run_check(check: Callable[[Sandbox, bool], str]) -> NoReturn:
    """Calls `check(sandbox, is_control)` and prints one result line last."""
    if len(sys.argv) < 2 or sys.argv[2:] not in ([], ["--control"]):
        print(f"ERROR: usage: {Path(sys.argv[0]).name} PITON_EXECUTABLE [--control]")
        sys.exit(2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("received SIGTERM"))
    signal.signal(signal.SIGALRM, lambda *_: sys.exit(f"time limit of {TIME_LIMIT_S} s exceeded"))
    signal.alarm(TIME_LIMIT_S)
    sandbox = Sandbox(Path(shutil.which(sys.argv[1]) or sys.argv[1]).absolute())
    try:
        result_line, exit_code = f"PASS: {check(sandbox, len(sys.argv) == 3)}", 0
    except CheckFailure as failure:
        result_line, exit_code = f"FAIL: {failure}", 1
    except (Exception, SystemExit) as error:
        result_line, exit_code = f"ERROR: {type(error).__name__}: {error}", 2
    finally:
        signal.alarm(0)
        sandbox.close()
    print(" ".join(result_line.splitlines()), flush=True)
    sys.exit(exit_code)



def run_git(directory: Path, *arguments: Any) -> Result:
    identity = ["-c", "user.name=A", "-c", "user.email=a@example.com"]
    environment = {**os.environ, "GIT_CONFIG_GLOBAL": "/dev/null", "GIT_TERMINAL_PROMPT": "0"}
    return subprocess.run(["git", *identity, *map(str, arguments)], cwd=directory, env=environment, capture_output=True, text=True, check=False)


def commit_file(repository: Path, name: str) -> None:
    (repository / name).write_text(name)
    run_git(repository, "add", name)
    run_git(repository, "commit", "-m", name)


def check(sandbox: Sandbox, is_control: bool) -> str:
    deployment = Deployment(sandbox, ["store-0"])
    repository, bucket_directory, bucket_file = (deployment.directory / name for name in ("source", "bucket", "bucket.toml"))
    repository.mkdir()
    run_git(repository, "init", "--initial-branch=main")
    commit_file(repository, "first")
    run_git(repository, "checkout", "-b", "side")
    commit_file(repository, "side")
    run_git(repository, "checkout", "main")
    run_git(repository, "merge", "--no-ff", "side", "-m", "merge")
    commit_file(repository, "last")
    bucket_directory.mkdir()
    deployment.topology_header = f'[bucket]\nurl = "file://{bucket_directory}"\n'
    bucket_file.write_text(deployment.topology_header)
    deployment.install_and_start()
    deployment.run_client("import", repository)
    sequence = deployment.land_files({"file": b"landed"})["sequence"] - (0 if is_control else 2)
    time.sleep(3)
    deployment.prepare_restore()
    deployment.run_client("restore", "--bucket", bucket_file, "--to-sequence", sequence, "--config", deployment.get_config_file("store-0"))
    deployment.start_nodes()
    deployment.initialize_cluster()
    deployment.token = deployment.issue_token()
    deployment.wait_until_serving()
    header = f"http.extraHeader=Authorization: Bearer {deployment.token}"
    result = run_git(deployment.directory, "-c", header, "clone", "--quiet", deployment.get_url() + "/git/repo.git", "clone")
    expect(result.returncode == 0, f"after a restore to sequence={sequence}, `git clone` gave {format_result(result)}")
    return f"`git clone` works after a restore to sequence={sequence}"


run_check(check)
