#!/usr/bin/env python3
"""A merge queue: lands each open draft that passes COMMAND on top of main.

It needs `piton` on the PATH, PITON_URL, and in PITON_TOKEN a land token of --subject.
Each top-level directory is one project: COMMAND runs in a checkout of those that a draft touches.
COMMAND runs in a sandbox, which needs util-linux, Linux 5.12 and user namespaces.
"""

import argparse
import ctypes
import json
import os
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import weakref
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

EXIT_CONFLICT, EXIT_UNAVAILABLE, EXIT_UNKNOWN = 3, 4, 5

SANDBOX_OPTION = "--enter-sandbox"
SYS_MOUNT_SETATTR, AT_FDCWD, AT_RECURSIVE, MS_BIND, MS_REC = 442, -100, 0x8000, 0x1000, 0x4000
MOUNT_ATTR_RDONLY, MOUNT_ATTR_NODEV = 1, 4
DEVICES = ["/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom"]


def run_sandboxed(command: list[str], directory: str, shared_directories: list[str]) -> int:
    """Runs a draft's code, which must not get the right to land, and returns its exit code."""
    token = os.environ["PITON_TOKEN"].strip()
    environment = {name: value for name, value in os.environ.items() if token not in value}
    writable_directories = json.dumps([os.path.realpath(path) for path in [directory, *shared_directories]])
    unshare = ["unshare", "--map-current-user", "--keep-caps", "--ipc", "--pid", "--kill-child", "--mount-proc"]
    arguments = [*unshare, sys.executable, os.path.abspath(__file__), SANDBOX_OPTION, writable_directories, *command]
    return subprocess.run(arguments, env=environment, stdin=subprocess.DEVNULL).returncode


def call_libc(function: str, *arguments: object) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), function)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{function}{arguments} failed")


def set_mount_attributes(path: str, flags: int, added: int, removed: int) -> None:
    attributes = struct.pack("4Q", added, removed, 0, 0)
    call_libc("syscall", SYS_MOUNT_SETATTR, AT_FDCWD, os.fsencode(path), flags, attributes, ctypes.c_size_t(len(attributes)))


def enter_sandbox(writable_directories: list[str], command: list[str]) -> None:
    """The namespaces hide the queue's processes. This protects the files that they run and the sockets that they trust."""
    descriptors = {path: os.open(path, os.O_PATH) for path in sorted([*writable_directories, *DEVICES])}
    set_mount_attributes("/", AT_RECURSIVE, MOUNT_ATTR_RDONLY | MOUNT_ATTR_NODEV, 0)
    for path in [os.environ.pop("XDG_RUNTIME_DIR", ""), os.environ.pop("TMPDIR", ""), "/tmp", "/run", "/dev/shm"]:
        if os.path.isdir(path):
            call_libc("mount", b"tmpfs", os.fsencode(path), b"tmpfs", ctypes.c_ulong(0), None)
    for path, descriptor in descriptors.items():
        if path not in DEVICES:
            os.makedirs(path, exist_ok=True)
        source = f"/proc/self/fd/{descriptor}".encode()
        call_libc("mount", source, os.fsencode(path), None, ctypes.c_ulong(MS_BIND | MS_REC), None)
        set_mount_attributes(path, 0, 0, MOUNT_ATTR_NODEV if path in DEVICES else MOUNT_ATTR_RDONLY)
    os.chdir(writable_directories[0])
    os.setsid()
    for number in (signal.SIGPIPE, signal.SIGXFSZ):  # Python ignores these, which an exec would pass on.
        signal.signal(number, signal.SIG_DFL)
    # The kernel drops unhandled signals for process 1, so a shell takes that id and the command is its child.
    init = ["sh", "-c", '(exec "$@"); exit $?', "sh"]
    os.execvp("setpriv", ["setpriv", "--no-new-privs", "--bounding-set=-all", "--inh-caps=-all", "--", *init, *command])


def run_piton(command, *arguments):
    """Returns the JSON result. Every command here is safe to repeat during a failover."""
    while True:
        result = subprocess.run(["piton", command, "--json", *arguments], capture_output=True, text=True)
        if result.returncode not in (EXIT_UNAVAILABLE, EXIT_UNKNOWN):
            result.check_returncode()
            return json.loads(result.stdout)
        time.sleep(0.5)


def list_projects(draft):
    """A file in the root directory may affect every project. A draft that deletes all of its projects is checked with the others."""
    paths = run_piton("drafts", "--paths", draft)["paths"]
    projects = {"./" + path.split("/")[0] if "/" in path else "." for path in paths}
    return sorted(projects) if projects & list_existing_projects(draft) else ["."]


def list_existing_projects(draft: str) -> set[str]:
    return {"."} | {"./" + entry["path"] for entry in run_piton("ls", "--rev", draft, ".")["entries"]}


def check_draft(draft, projects, options):
    with tempfile.TemporaryDirectory() as directory:
        run_piton("checkout", "--rev", draft, directory, *list_existing_projects(draft).intersection(projects))
        return run_sandboxed(options.command, directory, options.share) == 0


def is_requested(change: str, base: str, own_subject: str) -> bool:
    """A change that has landed in `base` is requested again only by its author's rebase onto a base that contains the land."""
    landed = run_piton("drafts", "--change", change, "--state", "landed")["drafts"]
    sequences = [read_sequence(draft["landed_as"]) for draft in landed]
    land_sequence = max((each for each in sequences if 0 < each <= read_sequence(base)), default=None)
    if land_sequence is None:
        return True
    drafts = [draft for state in ("open", "superseded") for draft in run_piton("drafts", "--change", change, "--state", state)["drafts"]]
    author = min([*landed, *drafts], key=parse_time)["subject"]
    return author != own_subject and any(
        draft["subject"] == author and read_sequence(read_base(draft["changeset"])) >= land_sequence
        for draft in drafts
        if is_for_main(draft["changeset"])
    )


def parse_time(entry: dict[str, str]) -> datetime:
    return datetime.fromisoformat(entry["time"].replace("Z", "+00:00"))


def read_sequence(changeset: str) -> int:
    """Returns -1 for a changeset of a release branch."""
    sequence = run_piton("show", "--rev", changeset)["sequence"]
    return -1 if sequence is None else sequence


def is_for_main(draft: str) -> bool:
    return not run_piton("show", "--rev", draft)["branch"]


def read_base(draft: str) -> str:
    return run_piton("drafts", "--paths", draft)["base"]


def list_stack_changes(draft: str, projects: list[str]) -> dict[str, str]:
    """Returns each draft's change. A rebase leaves its stack open, but another worker may have superseded a draft of it since."""
    base = read_base(draft)
    entries: dict[str, dict[str, str]] = {}
    changes = {}
    for state in ("open", "superseded"):
        if draft != base:
            entries |= {entry["changeset"]: entry for entry in run_piton("drafts", "--state", state, *projects)["drafts"]}
        while draft in entries:
            changes[draft] = entries[draft]["change"]
            draft = entries[draft]["parent"]
    return changes


def find_proposal(draft: str, change: str) -> str | None:
    """Returns the open draft of `change` if it has the files of `draft`, as a rebase over other projects does."""
    for entry in run_piton("drafts", "--change", change)["drafts"]:
        if entry["changeset"] == draft or (is_for_main(entry["changeset"]) and read_files(entry["changeset"]) == read_files(draft)):
            return entry["changeset"]
    return None


def read_files(draft: str) -> tuple[list[tuple[str, str, str]], list[str]]:
    """Also returns the paths of the whole stack, which differ after a rebase onto another draft."""
    files = [(file["path"], file["mode"], file["blob"]) for file in run_piton("show", "--rev", draft)["files"]]
    return files, run_piton("drafts", "--paths", draft)["paths"]


def land_proposed_draft(draft: str, changes: dict[str, str], projects: list[str]) -> str | None:
    """Returns the changeset, or None if an author has replaced or dropped a draft of the stack. A superseded draft could land."""
    while all(proposals := [find_proposal(*item) for item in changes.items()]):
        # The check read all of each project, so it holds only while main leaves them unchanged.
        guards = [f"--require-unchanged={project}" for project in projects] + [f"--require-open={each}" for each in proposals]
        try:
            return run_piton("land", "--draft", draft, *guards)["changeset"]
        except subprocess.CalledProcessError as error:
            # A conflict without paths means that a proposal was superseded, perhaps by a rebase with the same files.
            if error.returncode != EXIT_CONFLICT or json.loads(error.stdout)["conflicts"]:
                raise
    return None


def land_change(change, options):
    replaced_draft = None
    while drafts := run_piton("drafts", "--change", change)["drafts"]:
        if not is_for_main(drafts[0]["changeset"]):
            return "for a branch"
        draft = run_piton("rebase", "--not-as-author", "--draft", drafts[0]["changeset"])["changeset"]
        if draft == replaced_draft:
            return "replaced"
        projects = list_projects(draft)
        changes = {draft: change} | list_stack_changes(draft, projects)
        # The rebase of a stack applies a reverted lower draft again, and opens its change.
        base = read_base(draft)
        if not all(is_requested(each, base, options.subject) for each in set(changes.values())):
            return "reverted"
        if not check_draft(draft, projects, options):
            return "failed"
        try:
            if changeset := land_proposed_draft(draft, changes, projects):
                return "landed " + changeset
            replaced_draft = draft
        except subprocess.CalledProcessError as error:
            if error.returncode != EXIT_CONFLICT:
                raise
    return "closed"


def report_change(change, options, lock):
    try:
        # Two workers for one change would supersede each other's rebases.
        with lock:
            outcome = land_change(change, options)
    except subprocess.CalledProcessError as error:
        outcome = "refused " + json.dumps(error.stderr.strip())
    print(f"{change} {outcome}\n", end="", flush=True)


def watch_changes(own_subject):
    """Yields the change of each open draft, and then of each new one that is not the queue's rebase."""
    listing = run_piton("drafts")
    yield from (draft["change"] for draft in reversed(listing["drafts"]))
    event_id = listing["after"]
    while True:
        arguments = ["piton", "drafts", "--watch", "--json", f"--after={event_id}"]
        with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True) as watch:
            for event in map(json.loads, watch.stdout):
                event_id, draft = event["id"], event["draft"]
                if draft["state"] == "open" and draft["subject"] != own_subject:
                    yield draft["change"]
        if watch.returncode != EXIT_UNAVAILABLE:
            raise SystemExit(watch.returncode)
        time.sleep(0.5)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--subject", required=True, help="the subject of the queue's token")
    parser.add_argument("--jobs", type=int, default=4, help="the number of checks that run at once")
    parser.add_argument("--share", action="append", default=[], metavar="DIR", help="a directory that COMMAND may write")
    parser.add_argument("command", nargs="+", metavar="COMMAND")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        if run_sandboxed(["true"], directory, options.share) != 0:
            raise SystemExit("cannot create the sandbox, without which a draft's code could read PITON_TOKEN")
    locks = weakref.WeakValueDictionary()
    with ThreadPoolExecutor(options.jobs) as workers:
        for change in watch_changes(options.subject):
            workers.submit(report_change, change, options, locks.setdefault(change, threading.Lock()))


if __name__ == "__main__":
    if sys.argv[1:2] == [SANDBOX_OPTION]:
        enter_sandbox(json.loads(sys.argv[2]), sys.argv[3:])
    main()
