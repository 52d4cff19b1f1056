"""`trellis import` and `trellis backup` with a real S3 server, which checks signatures."""

import contextlib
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


@contextlib.contextmanager
def store_with(habit, s3):
    """As `s3`, but `habit` gets each request and its reply's body, and returns the body to send.

    The reply breaks off if that is shorter, and is a refusal if it is `None`.
    """

    class Proxy(http.server.BaseHTTPRequestHandler):
        def relay(self):
            link = http.client.HTTPConnection(s3["AWS_ENDPOINT_URL"].removeprefix("http://"))
            sent = self.rfile.read(int(self.headers.get("content-length", 0)))
            link.request(self.command, self.path, sent, dict(self.headers))
            reply = link.getresponse()
            body = habit(self, reply.read())
            link.close()
            if body is None:
                self.send_error(400)
                return
            self.send_response_only(reply.status)
            for header in reply.getheaders():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        try:
            yield s3 | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy.server_port}"}
        finally:
            proxy.shutdown()


CYCLE = ["import s3://lake/night", "backup create", "backup create"]
CYCLE += ["backup prune --keep=1", "backup restore --as=copy"]


@contextlib.contextmanager
def commands(habit, s3, tmp_path):
    """Runs commands on a new cluster, whose store has this habit and a file to import."""
    (tmp_path / "buckets/lake/night").mkdir()
    np.save(tmp_path / "buckets/lake/night/rows.npy", random_vectors(9))
    with store_with(habit, s3) as env:
        env["TRELLIS_BACKUPS"] = "s3://lake/backups"
        with Cluster(tmp_path, 1, env=env) as cluster, cluster.client() as client:
            env["TRELLIS_URL"] = cluster.urls[0]

            def run(command):
                words = [TRELLIS, *command.split(), "--collection=photos"]
                return subprocess.run(words, env=env, check=False, capture_output=True, text=True)

            yield run, client


def check_cycle(habit, s3, tmp_path):
    with commands(habit, s3, tmp_path) as (run, client):
        for done in map(run, CYCLE):
            assert done.returncode == 0, done.stderr
        assert np.array_equal(client.collection("copy").get(range(9)).vectors, random_vectors(9))


def test_a_listing_that_breaks_off_is_made_again(s3, tmp_path):
    cut = set()

    def cut_every_other(request, body):
        if "list-type" in request.path:
            cut.symmetric_difference_update([request.path])
        return body[: len(body) // 2] if request.path in cut else body

    check_cycle(cut_every_other, s3, tmp_path)


def test_a_store_may_require_checksums(s3, tmp_path):
    def object_lock(request, body):
        is_unchecked = request.command == "PUT" and "x-amz-checksum-sha256" not in request.headers
        return None if is_unchecked else body

    check_cycle(object_lock, s3, tmp_path)


def test_a_store_may_refuse_checksums_and_deletes_in_bulk(s3, tmp_path):
    def refuse(request, body):
        is_refused = request.command == "POST" or "x-amz-checksum-sha256" in request.headers
        return None if is_refused else body

    check_cycle(refuse, s3 | {"AWS_REQUEST_CHECKSUM_CALCULATION": "when_required"}, tmp_path)


def test_a_listing_that_cannot_be_continued_fails_its_command(s3, tmp_path):
    is_truncating = False

    def truncate(_, body):
        return (
            body.replace(b">false</IsT", b">true</IsT").ljust(len(body)) if is_truncating else body
        )

    with commands(truncate, s3, tmp_path) as (run, _):
        assert [run(command).returncode for command in CYCLE[:3]] == [0, 0, 0]
        is_truncating, files = True, set((tmp_path / "buckets/lake").rglob("*.json"))
        for command in [*CYCLE[:2], *CYCLE[3:], "backup list", "backup verify"]:
            assert "cut a listing short" in run(command).stderr, command
        assert set((tmp_path / "buckets/lake").rglob("*.json")) == files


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
