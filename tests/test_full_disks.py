"""Disks that have no room for an import, or for any new file."""

import contextlib
import itertools
import json
import pathlib
import subprocess

import numpy as np
import pytest

import trellis
from harness import PATIENCE_S, TRELLIS, claim_ports, eventually, fetch, random_vectors

OWN_MOUNTS = ["unshare", "--map-root-user", "--mount", "sh", "-c"]
MOUNT = 'mount -t tmpfs -o size=256m,nr_inodes=20000 none "$0"'


@contextlib.contextmanager
def server(data, first, note_pid=lambda _: None):
    """A server whose disk counts as full after 24 MiB."""
    data.mkdir()
    address = f"127.0.0.1:{claim_ports(1)}"
    init = "true" if first else '"$1" init --data "$0"'
    command = [TRELLIS, "serve", "--exit-with-stdin", "--data", data, "--listen", address]
    command += ["--threads=1", "--memory=512MiB", "--reserve-disk=232MiB"]
    command += ["--join", first] if first else []
    script = f'{MOUNT} && {init} && exec "$@"'
    with subprocess.Popen([*OWN_MOUNTS, script, data, *command], stdin=subprocess.PIPE) as process:
        note_pid(process.pid)
        eventually(lambda: fetch(f"http://{address}/readyz"))
        yield address


@pytest.fixture(autouse=True)
def small_disks(tmp_path):
    if subprocess.run([*OWN_MOUNTS, MOUNT, tmp_path], check=False).returncode:
        pytest.skip("it needs user namespaces, for small disks")


def test_an_import_that_cannot_be_replicated_fails_and_leaves_nothing(tmp_path):
    np.save(tmp_path / "rows.npy", random_vectors(20_000, dim=1024))
    with (
        server(tmp_path / "0", None) as first,
        server(tmp_path / "1", first),
        server(tmp_path / "2", first),
    ):
        command = [TRELLIS, "import", f"--url=http://{first}", "--collection=c", "rows.npy"]
        done = subprocess.run(
            command,
            cwd=tmp_path,
            check=False,
            capture_output=True,
            text=True,
            timeout=3 * PATIENCE_S,
        )
        assert done.returncode == 1 and "does not fit on the disks" in done.stderr, done
        assert json.loads(fetch(f"http://{first}/v1/collections"))["collections"] == []
        eventually(lambda: "full disk" not in fetch(f"http://{first}/v1/cluster"))


def test_a_disk_counts_as_full_while_it_has_no_inodes(tmp_path):
    pids = []
    with (
        server(tmp_path / "0", None, pids.append) as address,
        trellis.Client(f"http://{address}") as client,
    ):
        points = client.create("c", dim=8)
        points.upsert([1, 2], random_vectors(2))
        folder = pathlib.Path(f"/proc/{pids[0]}/root{tmp_path}/0")
        assert "full disk" not in fetch(f"http://{address}/v1/cluster")
        with pytest.raises(OSError, match="No space"):
            for number in itertools.count():
                (folder / f"empty-{number}").touch()
        eventually(lambda: "full disk" in fetch(f"http://{address}/v1/cluster"))
        points.delete([1])
        for file in list(folder.glob("empty-*")):
            file.unlink()
        eventually(lambda: "full disk" not in fetch(f"http://{address}/v1/cluster"))
