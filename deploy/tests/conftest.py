"""What the tests of installing share. They also use `harness`, from tests/."""

import os
import subprocess

import pytest

from harness import Cluster, claim_ports

for name in [name for name in os.environ if name.startswith("TRELLIS_")]:
    del os.environ[name]


@pytest.fixture
def cluster(tmp_path):
    (tmp_path / "backups").mkdir()
    env = os.environ | {"TRELLIS_BACKUPS": str(tmp_path / "backups")}
    with Cluster(tmp_path, 3, env=env) as cluster:
        yield cluster


@pytest.fixture
def start():
    """Starts programs that end with the test."""
    started = []

    def start(*command, **options):
        started.append(subprocess.Popen(command, **options))
        return started[-1]

    yield start
    for process in started:
        process.kill()
        process.wait()


@pytest.fixture
def addresses():
    base = claim_ports(4)
    return [f"127.0.0.1:{port}" for port in range(base, base + 4)]
