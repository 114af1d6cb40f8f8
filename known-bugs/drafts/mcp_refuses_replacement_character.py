#!/usr/bin/env python3
"""MCP cannot create a valid UTF-8 file that contains U+FFFD, and its error advises `replace`, which needs an existing file.

Promise: agent-guide.md refuses that character only in an edit of a file whose read is lossy.
Trigger: `propose` of a new file with U+FFFD in its content, as in a decoder's test. Control: another character that is not ASCII.
"""

import json
import os
import subprocess

from draft_harness import Cluster, check_promise, land_files, run_check


def check(cluster: Cluster, is_control: bool) -> str:
    content = "assert decode(b'\\xff') == '%s'\n" % ("\u00e9" if is_control else "\ufffd")
    arguments = {"base": land_files(cluster, {"a": b"1\n"}), "message": "Test", "files": [{"path": "test.py", "content": content}]}
    environment = {**os.environ, **cluster.build_environment()}
    with subprocess.Popen([cluster.executable, "mcp"], env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:

        def send_message(**fields):
            print(json.dumps({"jsonrpc": "2.0", **fields}), file=process.stdin, flush=True)
            return json.loads(process.stdout.readline()) if "id" in fields else None

        client = {"name": "test", "version": "1"}
        send_message(id=1, method="initialize", params={"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": client})
        send_message(method="notifications/initialized")
        result = send_message(id=2, method="tools/call", params={"name": "propose", "arguments": arguments})["result"]
    check_promise(not result["isError"], f"propose failed: {result['content'][0]['text']}")
    return "the new file was proposed"


run_check(check)
