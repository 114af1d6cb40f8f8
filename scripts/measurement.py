"""Times commands, and checks their results against Git. `piton` is on the PATH."""
import hashlib
import json
import shutil
import subprocess
import sys
import time
from collections import Counter, defaultdict

LANDED_PREFIX = "measured-"

durations_by_job = defaultdict(list)


def run_command(*command, directory=None):
    result = subprocess.run(command, cwd=directory, capture_output=True)
    if result.returncode != 0:
        sys.exit(f"command={command[:3]} had exit_code={result.returncode}: {result.stderr.decode()}")
    return result


def time_command(job, *command, directory):
    start = time.perf_counter()
    result = run_command(*command, directory=directory)
    durations_by_job[job].append(1000 * (time.perf_counter() - start))
    return result


def read_cluster(cluster):
    state = json.loads((cluster / "cluster.json").read_text())
    return state["token"], {node["name"]: node for node in state["nodes"]}


def hash_blob(content):
    return hashlib.sha1(b"blob %d\0" % len(content) + content).hexdigest()


class Model:
    """The files of the last imported commit."""

    def __init__(self, git_directory):
        commits = run_command("git", "rev-list", "--first-parent", "--reverse", "main", directory=git_directory)
        commit = commits.stdout.split()[self.find_last_import() - 1]
        listing = run_command("git", "ls-tree", "-rz", commit, directory=git_directory).stdout.decode()
        self.ids = {line[53:]: line[12:52] for line in listing.split("\0") if line}
        self.files = [path for path in self.ids if not path.endswith(".bin")]
        self.counts = Counter(path.rpartition("/")[0] for path in self.files)
        for directory, count in list(self.counts.items()):
            while "/" in directory:
                directory = directory.rpartition("/")[0]
                self.counts[directory] += count

    @staticmethod
    def find_last_import():
        for entry in json.loads(run_command("piton", "log", "--json", "-n", "1000").stdout)["changesets"]:
            if not entry["message"].startswith(LANDED_PREFIX):
                return entry["sequence"]
        sys.exit("the last 1000 changesets are all measurements")

    def list_directories(self, min_file_count, max_file_count):
        return [path for path, count in self.counts.items() if min_file_count <= count <= max_file_count]

    def check_content(self, path, content):
        if hash_blob(content) != self.ids.get(path):
            sys.exit(f"path={path} differs from Git's")

    def check_and_delete(self, root, directories):
        for directory in directories:
            files = [file for file in (root / directory).rglob("*") if file.is_file()]
            files = [file for file in files if not file.name.startswith(LANDED_PREFIX)]
            if len(files) != self.counts[directory]:
                sys.exit(f"directory={directory} has file_count={len(files)}; expected {self.counts[directory]}")
            for file in files:
                self.check_content(str(file.relative_to(root)), file.read_bytes())
        shutil.rmtree(root)
