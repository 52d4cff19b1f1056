"""Each test has a network and mounts of its own, so its faults reach no other process."""

import ctypes
import shutil

import pytest
from lab import CLONE_NEWNET, CLONE_NEWNS, Lab, run


@pytest.fixture
def lab(tmp_path):
    if ctypes.CDLL(None).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
        pytest.skip("only root can make namespaces")
    run("mount", "--make-rprivate", "/")
    run("ip", "link", "set", "lo", "up")
    lab = Lab(tmp_path)
    with lab.cleanup:
        yield lab
        for server in lab.processes:
            print(f"--- server {server}\n{lab.log(server).read_text()[-2000:]}")
    shutil.rmtree(tmp_path)
