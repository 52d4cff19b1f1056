"""The clusters that tests share. A test that harms one starts its own."""

import os

import pytest

from harness import Cluster

# The tests must not reach, or send keys meant for, a cluster that their user has set up.
for name in [name for name in os.environ if name.startswith("TRELLIS_")]:
    del os.environ[name]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("plain"), 3) as cluster:
        yield cluster


@pytest.fixture
def secured(tmp_path):
    with Cluster(tmp_path, 1, "--tls") as cluster:
        yield cluster
