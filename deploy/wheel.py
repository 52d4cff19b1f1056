"""Puts the `trellis` program in the wheel: the one that `$TRELLIS` names, or else a new build."""

import json
import os
import subprocess
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface
from packaging.tags import platform_tags


def build(root: str) -> str:
    command = "cargo build --release --locked -p trellis --message-format json-render-diagnostics"
    messages = map(json.loads, subprocess.check_output(command.split(), cwd=root).splitlines())
    return next(message["executable"] for message in messages if message.get("executable"))


class Program(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        program = os.environ.get("TRELLIS") or build(self.root)
        # It needs only the C library, but one as new as this machine's.
        platform = next(tag for tag in platform_tags() if not tag.startswith("linux"))
        build_data["shared_scripts"] = {os.path.abspath(program): "trellis"}
        build_data["tag"] = f"py3-none-{platform}"
        build_data["pure_python"] = False
