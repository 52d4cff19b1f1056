"""The clusters that tests share. A test that harms one starts its own."""

import os
import subprocess
import uuid

import pytest

from harness import TRELLIS, Cluster, claim_ports, eventually, is_listening

# The tests must not reach, or send keys meant for, a cluster that their user has set up.
for name in [name for name in os.environ if name.startswith("TRELLIS_")]:
    del os.environ[name]
# A marker would outlast the test's directory.
os.environ["TRELLIS_MARKER_DIR"] = "off"


def pytest_collection_modifyitems(items):
    """Starts the slowest files first, so that no worker is left with one at the end."""
    slowest = ["test_hard_data.py", "test_quick_start.py", "test_openapi.py", "test_s3.py"]
    items.sort(key=lambda item: item.path.name not in slowest)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("plain"), 3) as cluster:
        yield cluster


@pytest.fixture
def secured(tmp_path):
    with Cluster(tmp_path, 1, "--tls") as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with cluster.client() as client:
        yield client


@pytest.fixture
def target(client):
    name = uuid.uuid4().hex
    yield client.collection(name)
    if any(collection.name == name for collection in client.collections()):
        client.collection(name).drop()


@pytest.fixture
def load(cluster, target):
    def run(*arguments, status=0, env=None):
        command = [TRELLIS, "import", "--url", cluster.urls[0], "--collection", target.name]
        done = subprocess.run(
            [*command, *arguments], check=False, capture_output=True, text=True, env=env
        )
        assert done.returncode == status, done.stderr
        return done.stderr

    return run


@pytest.fixture
def s3(tmp_path):
    """The whole environment of a command that uses the server."""
    (tmp_path / "buckets/lake").mkdir(parents=True)
    address = "127.0.0.1", claim_ports(1)
    server = subprocess.Popen(
        ["s3s-fs", "--access-key", "pinfold", "--secret-key", "secret", "--host", address[0]]
        + ["--port", str(address[1]), tmp_path / "buckets"],
        stdout=subprocess.DEVNULL,
    )
    try:
        eventually(lambda: is_listening(f"{address[0]}:{address[1]}"))
        yield {
            "PATH": os.environ["PATH"],
            "AWS_ENDPOINT_URL": f"http://{address[0]}:{address[1]}",
            "AWS_ALLOW_HTTP": "true",
            "AWS_ACCESS_KEY_ID": "pinfold",
            "AWS_SECRET_ACCESS_KEY": "secret",
        }
    finally:
        server.kill()
        server.wait()
