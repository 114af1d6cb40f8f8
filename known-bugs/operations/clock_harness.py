"""Starts a node with a preloaded library that injects a fault. Needs cc."""

import mmap
import struct
import subprocess
from pathlib import Path

from deployment_harness import Deployment

MONOTONIC, WALL, BOOT = 0, 8, 16


def compile_library(deployment: Deployment, name: str) -> str:
    library = deployment.directory / f"{name}.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, Path(__file__).resolve().with_name(f"{name}.c"), "-ldl"], check=True)
    return str(library)


def start_node(deployment: Deployment, name: str, environment: dict[str, str], executable: Path | None = None) -> None:
    sandbox = deployment.sandbox
    original = sandbox.build_environment
    sandbox.build_environment = lambda overrides=None: {**original(overrides), **environment}
    try:
        deployment.start_nodes(name, executable=executable)
    finally:
        del sandbox.build_environment


class FaultyClock:
    def __init__(self, deployment: Deployment, name: str) -> None:
        offset_file = deployment.directory / f"{name}.clock"
        offset_file.write_bytes(bytes(24))
        with offset_file.open("r+b") as file:
            self.offsets = mmap.mmap(file.fileno(), 24)
        self.environment = {"LD_PRELOAD": compile_library(deployment, "clock_faults"), "PITON_SIM_CLOCK": str(offset_file)}

    def add_offset(self, position: int, offset_s: float) -> None:
        struct.pack_into("q", self.offsets, position, struct.unpack_from("q", self.offsets, position)[0] + int(offset_s * 1e9))
