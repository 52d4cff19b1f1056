"""A server as the first process of a container."""

import os
import signal
from pathlib import Path

from lab import run

from harness import PATIENCE_S, TRELLIS


def test_a_fatal_signal_ends_a_containers_first_process(lab):
    run(TRELLIS, "init", "--data", lab.data(0))
    flags = ["--data", lab.data(0), "--listen", lab.address(0), "--threads=1", "--memory=256MiB"]
    container = lab.spawn("unshare", "--pid", "--kill-child", TRELLIS, "serve", *flags)
    lab.await_ready(0)
    server = Path(f"/proc/{container.pid}/task/{container.pid}/children").read_text()
    os.kill(int(server), signal.SIGABRT)
    assert container.wait(PATIENCE_S) == 128 + signal.SIGABRT
