#!/usr/bin/env python3
"""`piton grep -e -i` is a usage error, where Git searches for "-i". The control searches for "i"."""

import checkout_harness as harness


def check_pattern(cluster: harness.Cluster, is_control: bool) -> str:
    cluster.land_files({"script": b"sed -i\n"})
    result = cluster.run_piton("grep", "-e", "i" if is_control else "-i", exit_codes=None)
    harness.require(result.returncode == 0, f"grep exited {result.returncode}")
    return "grep found the line"


harness.run_script(check_pattern)
