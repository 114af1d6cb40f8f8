#!/usr/bin/env python3
"""After an import of a name that starts with %git%, the mirror's commit ids differ from the remote's.

Promise: docs/ci-guide.md, the mirror "has the same ids". Control: an ordinary name. Needs git.
"""

from git_harness import expect, run_check


def check_promise(cluster, is_control):
    source = cluster.create_repository("source")
    parent = cluster.commit_files(source, {"plain" if is_control else "%git%name": "text\n"})
    cluster.run_piton("import", source)
    cluster.land_files({"landed": "text\n"})
    stream = cluster.run_piton("export", "--after", f"git:{parent}", "--parent", parent).output_bytes
    cluster.run_git(source, "fast-import", "--quiet", input_bytes=stream)
    expected, actual = cluster.read_git_id("main"), cluster.resolve_revision(source, "main")
    expect(actual == expected, f"the mirror's tip is {actual}, and main's commit {expected}")
    return "the mirror and the remote have the same id"


if __name__ == "__main__":
    run_check(check_promise)
