#!/usr/bin/env python3
"""A merge queue: lands each open draft that passes COMMAND on top of main.

It needs `piton` on the PATH, PITON_URL, and in PITON_TOKEN a land token of --subject.
Each top-level directory is one project: COMMAND runs in a checkout of those that a draft touches.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

EXIT_CONFLICT, EXIT_UNAVAILABLE, EXIT_UNKNOWN = 3, 4, 5


def run_piton(command, *arguments):
    """Returns the JSON result. Every command here is safe to repeat during a failover."""
    while True:
        result = subprocess.run(["piton", command, "--json", *arguments], capture_output=True, text=True)
        if result.returncode not in (EXIT_UNAVAILABLE, EXIT_UNKNOWN):
            result.check_returncode()
            return json.loads(result.stdout)
        time.sleep(0.5)


def list_projects(draft):
    """A file in the root directory may affect every project."""
    paths = run_piton("drafts", "--paths", draft)["paths"]
    return sorted({"./" + path.split("/")[0] if "/" in path else "." for path in paths})


def check_draft(draft, projects, command):
    existing = {"."} | {"./" + entry["path"] for entry in run_piton("ls", "--rev", draft, ".")["entries"]}
    with tempfile.TemporaryDirectory() as directory:
        run_piton("checkout", "--rev", draft, directory, *existing.intersection(projects))
        # COMMAND runs the draft's code, which must not get the right to land.
        environment = {name: value for name, value in os.environ.items() if name != "PITON_TOKEN"}
        return subprocess.run(command, cwd=directory, env=environment).returncode == 0


def land_change(change, command):
    while drafts := run_piton("drafts", "--change", change)["drafts"]:
        draft = run_piton("rebase", "--draft", drafts[0]["changeset"])["changeset"]
        projects = list_projects(draft)
        if not check_draft(draft, projects, command):
            return "failed"
        try:
            # The check read all of each project, so it holds only while main leaves them unchanged.
            guards = [f"--require-unchanged={project}" for project in projects]
            return "landed " + run_piton("land", "--draft", draft, *guards)["changeset"]
        except subprocess.CalledProcessError as error:
            if error.returncode != EXIT_CONFLICT:
                raise
    return "closed"


def report_change(change, command):
    try:
        outcome = land_change(change, command)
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
    parser.add_argument("command", nargs="+", metavar="COMMAND")
    options = parser.parse_args()
    with ThreadPoolExecutor(options.jobs) as workers:
        for change in watch_changes(options.subject):
            workers.submit(report_change, change, options.command)


if __name__ == "__main__":
    main()
