"""`trellis import` and `trellis backup` with a real S3 server, which checks signatures."""

import fcntl
import http.client
import http.server
import signal
import socket
import subprocess
import threading

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import TRELLIS, Cluster, eventually, random_vectors


@pytest.fixture
def load(cluster, s3, tmp_path):
    (tmp_path / "downloads").mkdir()

    def run(name, url, secret="secret"):
        env = s3 | {"TMPDIR": tmp_path / "downloads", "AWS_SECRET_ACCESS_KEY": secret}
        command = [TRELLIS, "import", "--url", cluster.urls[0], "--collection", name, "--payload"]
        done = subprocess.run([*command, url], env=env, check=False, capture_output=True, text=True)
        assert not list((tmp_path / "downloads").iterdir())
        return done

    return run


def test_a_prefix_is_imported_as_a_folder_is(cluster, load, tmp_path):
    vectors = random_vectors(3, dim=4)
    for id, folder in enumerate(["night/shop=a b", "night/shop=c%2Fd", "nightly"]):
        (path := tmp_path / "buckets/lake" / folder).mkdir(parents=True)
        pq.write_table(pa.table({"id": [id], "vector": [vectors[id]]}), path / "0.parquet")
        (path / "_SUCCESS").touch()
    done = load("night", "s3://lake/night")
    assert done.returncode == 0, done.stderr
    with cluster.client() as client:
        got = client.collection("night").get(range(3))
    assert np.array_equal(got.vectors, vectors[:2])
    assert got.payloads == [{"shop": "a b"}, {"shop": "c/d"}]


def test_a_folder_above_the_key_gives_its_column_or_shows_a_table(cluster, load, tmp_path):
    (path := tmp_path / "buckets/lake/night/shop=7").mkdir(parents=True)
    pq.write_table(pa.table({"id": [1], "vector": [[1.0, 2.0]]}), path / "0.parquet")
    for name, key in {"folder": "shop=7", "file": "shop=7/0.parquet"}.items():
        assert load(name, f"s3://lake/night/{key}").returncode == 0
        with cluster.client() as client:
            assert client.collection(name).get([1]).payloads == [{"shop": 7}]
    (path.parent / "_delta_log").mkdir()
    (path.parent / "_delta_log/0.json").write_text("{}")
    assert "rows that were deleted" in load("table", "s3://lake/night/shop=7").stderr


def test_an_object_of_several_parts_arrives_whole(cluster, load, tmp_path):
    vectors = random_vectors(5000, dim=256)
    np.save(tmp_path / "buckets/lake/rows.npy", vectors.astype("f8"))
    done = load("whole", "s3://lake/rows.npy")
    assert done.returncode == 0, done.stderr
    with cluster.client() as client:
        assert np.array_equal(client.collection("whole").get(range(5000)).vectors, vectors)


def test_a_terminated_import_removes_its_downloads(s3, tmp_path):
    np.save(tmp_path / "buckets/lake/rows.npy", random_vectors(9))
    (downloads := tmp_path / "downloads").mkdir()
    with socket.create_server(("127.0.0.1", 0)) as silent:
        command = [TRELLIS, "import", f"--url=http://127.0.0.1:{silent.getsockname()[1]}"]
        command += ["--collection=c", "s3://lake/rows.npy"]
        with subprocess.Popen(command, env=s3 | {"TMPDIR": downloads}) as importer:
            eventually(lambda: list(downloads.glob("*/*")))
            importer.terminate()
    assert not list(downloads.iterdir())


def test_an_import_is_terminated_while_it_waits_for_a_file(cluster, s3, tmp_path):
    for path in [tmp_path / "buckets/lake/rows.npy", tmp_path / "held.npy"]:
        np.save(path, random_vectors(9))
    command = [TRELLIS, "import", "--url", cluster.urls[0], "--collection=held"]
    with open(tmp_path / "held.npy") as held:
        # A lease makes others wait to open the file. SIGURG, which tells of them, is ignored.
        fcntl.fcntl(held, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(held, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        importer = subprocess.Popen([*command, "s3://lake/rows.npy", held.name], env=s3)
        eventually(lambda: fcntl.fcntl(held, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
        importer.terminate()
        assert importer.wait(30) == 1


def test_what_cannot_be_read_is_named_with_the_cause(load):
    assert "s3://lake/absent: there are no files" in load("none", "s3://lake/absent").stderr
    assert "NoSuchBucket" in load("none", "s3://pond/rows").stderr
    assert "403" in load("none", "s3://lake/rows", secret="wrong").stderr


@pytest.fixture
def cut_listings(s3):
    """As `s3`, but every other reply to each listing breaks off half way."""
    cut = set()

    class Proxy(http.server.BaseHTTPRequestHandler):
        def relay(self):
            link = http.client.HTTPConnection(s3["AWS_ENDPOINT_URL"].removeprefix("http://"))
            sent = self.rfile.read(int(self.headers.get("content-length", 0)))
            link.request(self.command, self.path, sent, dict(self.headers))
            reply = link.getresponse()
            body = reply.read()
            link.close()
            self.send_response_only(reply.status)
            for header in reply.getheaders():
                self.send_header(*header)
            self.end_headers()
            if "list-type" in self.path:
                cut.symmetric_difference_update([self.path])
            self.wfile.write(body[: len(body) // 2] if self.path in cut else body)

        do_GET = do_HEAD = do_PUT = do_POST = relay

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        yield s3 | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy.server_port}"}
        proxy.shutdown()


def test_a_listing_that_breaks_off_is_made_again(cut_listings, tmp_path):
    (tmp_path / "buckets/lake/night").mkdir()
    np.save(tmp_path / "buckets/lake/night/rows.npy", vectors := random_vectors(9))
    env = cut_listings | {"TRELLIS_BACKUPS": "s3://lake/backups"}
    commands = ["import s3://lake/night", "backup create", "backup create"]
    commands += ["backup prune --keep=1", "backup restore --as=copy"]
    with Cluster(tmp_path, 1, env=env) as cluster, cluster.client() as client:
        for command in commands:
            words = [TRELLIS, *command.split(), "--collection=photos"]
            subprocess.run(words, env=env | {"TRELLIS_URL": cluster.urls[0]}, check=True)
        assert np.array_equal(client.collection("copy").get(range(9)).vectors, vectors)


def test_backups_in_a_bucket_restore_onto_more_servers(cluster, s3, tmp_path):
    env, vectors = s3 | {"TRELLIS_BACKUPS": "s3://lake/our backups"}, random_vectors(6000, dim=256)

    def backup(url, *arguments, env=env):
        command = [TRELLIS, "backup", *arguments, "--collection", "photos"]
        return subprocess.check_output(command, env=env | {"TRELLIS_URL": url}, text=True)

    with Cluster(tmp_path, 1, env=env) as first, first.client() as client:
        first.load("photos", vectors)
        # Only the servers need the bucket's keys for this.
        backup(first.urls[0], "create", env={})
        client.collection("photos").upsert([6000], vectors[:1], [{"new": True}])
        client.collection("photos").delete([0])
        assert "KiB" in backup(first.urls[0], "create", env={})
    assert "deleted: 1" in backup(cluster.urls[0], "prune", "--keep", "1")
    backup(cluster.urls[0], "restore")
    with cluster.client() as client:
        got = client.collection("photos").get(range(6001))
    assert np.array_equal(got.vectors, np.roll(vectors, -1, axis=0))
    assert (got.ids[-1], got.payloads[-1]) == (6000, {"new": True})
