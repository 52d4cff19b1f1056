"""Keys with a right and some collections, which change while the server runs."""

import json
import shutil
import signal
import ssl
import subprocess
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import closing
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from harness import TRELLIS, Cluster, eventually, random_vectors

POINT = {"points": [{"id": 1, "vector": [1, 0]}]}
# A key must get the same for these as for what exists.
ABSENT = ("absent", "@999", "absent@999")
QUERY = {"vector": [1, 0], "deadline_ms": 20_000}


class Shop:
    """A cluster with the collections `own` and `other`, and the alias `own-live` of `other`."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.admin, self.file = cluster, cluster.api_key, cluster.directory / "keys"
        with cluster.client() as client:
            for name in ("own", "other"):
                client.create(name, 2, fields={"n": "integer"}).upsert([1], [[1, 0]])
            client.set_alias("own-live", "other")
            self.other_id = client.collection("other").info().id

    def add_key(self, *words: str) -> str:
        command = [TRELLIS, "key", *words, "--file", self.file]
        key = subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()
        eventually(lambda: self.call(key, "GET", "/v1/collections")[0] == 200)
        return key

    def call(self, key: str, method: str, path: str, body: Any = None) -> tuple[int, str]:
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(
            self.cluster.urls[0] + path, data, {"api-key": key}, method=method
        )
        try:
            with urllib.request.urlopen(
                request, context=ssl.create_default_context(cafile=self.cluster.ca)
            ) as reply:
                return reply.status, reply.read().decode()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read().decode()

    def run(self, key: str, *words: Any) -> subprocess.CompletedProcess[str]:
        access = ["--url", self.cluster.urls[0], "--ca", self.cluster.ca, "--api-key", key]
        return subprocess.run(
            [TRELLIS, *words, *access], check=False, capture_output=True, text=True
        )


@pytest.fixture
def shop(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Shop]:
    (tmp_path / "backups").mkdir()
    monkeypatch.setenv("TRELLIS_BACKUPS", str(tmp_path / "backups"))
    with Cluster(tmp_path, 1, "--tls") as cluster:
        yield Shop(cluster)


def calls_on(name: str) -> list[tuple[str, str, Any]]:
    own, qdrant = f"/v1/collections/{name}", f"/collections/{name}"
    return [
        ("GET", own, None),
        ("PATCH", own, {"target_recall": 0.9}),
        *[("POST", f"{own}/{call}", {}) for call in ("ids", "scroll", "count")],
        ("POST", f"{own}/check", None),
        ("POST", f"{own}/facet", {"field": "n"}),
        ("POST", f"{own}/scroll", {"order_by": "n"}),
        ("POST", f"{own}/search", QUERY),
        ("POST", f"{own}/search/batch", {"searches": [QUERY]}),
        ("POST", f"{own}/upsert", POINT),
        ("POST", f"{own}/payload", {"points": [{"id": 1, "set": {}}]}),
        *[("POST", f"{own}/{call}", {"ids": [2]}) for call in ("get", "delete")],
        ("POST", f"{own}/delete-by-filter", {"filter": {"must": {"has_id": [2]}}}),
        ("GET", qdrant, None),
        ("PUT", f"{qdrant}/points", POINT),
        ("POST", f"{qdrant}/points/query", {"query": [1, 0]}),
    ]


def test_no_name_leads_a_key_beyond_its_collections(shop: Shop, tmp_path: Path) -> None:
    key = shop.add_key("admin", "--collections=own,own-*")
    for call in calls_on("own"):
        assert shop.call(key, *call)[0] == 200, call
    for name in ("other", f"@{shop.other_id}", f"other@{shop.other_id}", *ABSENT):
        for call in calls_on(name):
            assert "not for this collection" in shop.call(key, *call)[1], call
    for call in [
        ("PUT", "/v1/collections/new", {"dim": 2}),
        ("DELETE", "/v1/collections/other"),
        ("DELETE", "/collections/other"),
        ("PUT", "/v1/aliases/own-next", {"collection": "other"}),
        ("PUT", "/v1/aliases/own-live", {"collection": "own"}),
        ("PUT", "/v1/aliases/next", {"collection": "own"}),
        ("GET", "/v1/aliases/absent"),
        ("GET", "/collections/absent/exists"),
        ("DELETE", "/v1/collections/absent"),
        ("PUT", "/v1/aliases/own-next", {"collection": "absent"}),
        ("GET", "/metrics"),
        ("GET", "/v1/slow-log"),
        ("POST", "/v1/servers/0/drain"),
    ]:
        assert shop.call(key, *call)[0] == 403, call
    for path in ("/v1/collections", "/collections", "/v1/aliases", "/aliases", "/v1/cluster"):
        assert "other" in shop.call(shop.admin, "GET", path)[1]
        status, listing = shop.call(key, "GET", path)
        assert status == 200 and "other" not in listing, path

    np.save(tmp_path / "rows.npy", np.eye(2))
    for words, allowed, refused in [
        (["import", tmp_path / "rows.npy"], "own-2", "new"),
        (["export", tmp_path / "rows.parquet"], "own", "other"),
        (["backup", "create"], "own", "other"),
        (["backup", "create"], "own", "absent"),
    ]:
        assert shop.run(key, *words, "--collection", allowed).returncode == 0, words
        assert "not for this collection" in shop.run(key, *words, "--collection", refused).stderr
    assert shop.call(key, "DELETE", "/v1/collections/own-2")[0] == 200
    assert shop.call(key, "GET", "/v1/collections/own-2")[0] == 404
    assert shop.run(key, "slow-log").returncode == 1


def test_a_limited_key_takes_the_alias_of_another_collection_for_a_free_name(
    shop: Shop, tmp_path: Path
) -> None:
    key = shop.add_key("write", "--collections=own,own-*")

    def seen(name: str) -> list[tuple[int, str]]:
        calls = [*calls_on(name), ("GET", f"/v1/aliases/{name}")]
        replies = [shop.call(key, *call) for call in calls]
        assert {status for status, _ in replies} == {404}
        for words in (["export", tmp_path / "rows.parquet"], ["backup", "create"]):
            ended = shop.run(key, *words, "--collection", name)
            replies.append((ended.returncode, ended.stderr))
        return [(status, text.replace(name, "")) for status, text in replies]

    assert seen("own-live") == seen("own-free")


def test_a_limited_key_sees_no_total_that_counts_another_collection(shop: Shop) -> None:
    key = shop.add_key("read-only", "--collections=own")
    assert shop.call(shop.admin, "POST", "/v1/collections/other/search", QUERY)[0] == 200
    counters = ("searches", "saved_writes", "cpu_seconds", "rss_bytes", "index_bytes")

    def server() -> Any:
        return json.loads(shop.call(key, "GET", "/v1/cluster")[1])["servers"][0]

    assert not any(server()[name] for name in counters)
    eventually(lambda: server()["stored_vectors"] == 1)


def test_status_warns_while_servers_have_different_keys(tmp_path: Path) -> None:
    with Cluster(tmp_path, 3, "--tls") as cluster:
        shop = Shop(cluster)

        def warns() -> bool:
            return "different API keys" in shop.call(shop.admin, "GET", "/v1/cluster")[1]

        assert not warns()
        # The servers share the file, and keep their keys while it is unusable.
        cluster.signal(1, signal.SIGSTOP)
        shop.add_key("read-only")
        keys = shop.file.read_text()
        shop.file.write_text("unusable")
        cluster.signal(1, signal.SIGCONT)
        eventually(warns)
        shop.file.write_text(keys)
        eventually(lambda: not warns())


def test_a_certificate_is_revoked_without_a_restart(shop: Shop) -> None:
    certs, log = shop.cluster.directory / "certs", shop.cluster.directory / "server-0.log"
    subprocess.run([TRELLIS, "certs", "former", "--dir", certs], check=True)
    former = ssl.create_default_context(cafile=shop.cluster.ca)
    former.load_cert_chain(certs / "former/cert.pem", certs / "former/key.pem")
    address = shop.cluster.urls[0].removeprefix("https://")

    def status(link: HTTPSConnection) -> int:
        link.request("GET", "/v1/cluster")
        with link.getresponse() as reply:
            reply.read()
            return reply.status

    with closing(HTTPSConnection(address, context=former)) as lasting:
        (certs / "127.0.0.1/revoked.pem").write_text("unusable")
        eventually(lambda: "no further certificate is revoked" in log.read_text())
        assert status(lasting) == 200
        shutil.copy(certs / "former/cert.pem", certs / "127.0.0.1/revoked.pem")
        eventually(lambda: "the listed certificates are revoked" in log.read_text())
        with pytest.raises(OSError):
            eventually(lambda: status(lasting) != 200)
    with closing(HTTPSConnection(address, context=former)) as link:
        assert status(link) == 401


def test_only_an_admin_drops_or_drains_and_keys_follow_their_file(shop: Shop) -> None:
    key, log = shop.add_key("write", "--name=feed"), shop.cluster.directory / "server-0.log"
    for call in calls_on("other"):
        assert shop.call(key, *call)[0] == 200, call
    for call in [
        ("DELETE", "/v1/collections/own"),
        ("DELETE", "/collections/own"),
        ("POST", "/v1/servers/0/drain"),
        ("PUT", "/v1/cluster/settings", {}),
    ]:
        assert shop.call(key, *call)[0] == 403, call
    assert "only an admin" in shop.run(key, "drain", "0").stderr
    eventually(lambda: any("drain" in it and "feed" in it for it in log.read_text().splitlines()))
    assert 'trellis_key_searches_total{key="feed"} 3' in shop.call(key, "GET", "/metrics")[1]

    lines = shop.file.read_text()
    shop.file.write_text(lines + "write short\n")
    eventually(lambda: "stay as they were" in log.read_text())
    assert shop.call(key, "POST", "/v1/collections/own/upsert", POINT)[0] == 200
    shop.file.write_text(lines.replace(f"write {key}", f"read-only {key}"))
    eventually(lambda: shop.call(key, "POST", "/v1/collections/own/upsert", POINT)[0] == 403)
    shop.file.write_text(lines.splitlines()[0])
    eventually(lambda: shop.call(key, "POST", "/v1/collections/own/search", QUERY)[0] == 401)
    assert shop.call(shop.admin, "DELETE", "/v1/collections/own")[0] == 200


@pytest.mark.parametrize("is_removed", [False, True])
def test_a_list_is_whole_or_fails_if_its_key_changes_meanwhile(
    shop: Shop, is_removed: bool
) -> None:
    """Each call waits for the rest of its body until the server has read the file again."""
    others, tls = shop.file.read_text(), ssl.create_default_context(cafile=shop.cluster.ca)
    key, calls = shop.add_key("read-only", "--name=web", "--collections=own,other"), []
    for path in ("/v1/collections", "/collections", "/v1/aliases", "/aliases"):
        calls.append(HTTPSConnection(shop.cluster.urls[0].removeprefix("https://"), context=tls))
        calls[-1].request("GET", path, b"{", {"api-key": key, "content-length": "2"})
    shop.file.write_text(others + ("" if is_removed else f"read-only {key} collections=other\n"))
    eventually(lambda: shop.call(key, "GET", "/v1/collections/own")[0] != 200)
    for call in calls:
        with closing(call):
            call.send(b"}")
            reply = call.getresponse()
            found = (reply.status, b'"other"' in reply.read())
            assert found == ((401, False) if is_removed else (200, True))


def test_a_keys_counters_leave_out_its_mistakes(shop: Shop) -> None:
    key = shop.add_key("write", "--name=app", "--collections=own")
    for path, body, status in [
        ("own/search", QUERY, 200),
        ("own/search", QUERY | {"vector": [1]}, 400),
        ("other/search", QUERY, 403),
        ("own/payload", {"points": [{"id": id, "set": {"a": 1}} for id in (1, 2)]}, 200),
    ]:
        assert shop.call(key, "POST", f"/v1/collections/{path}", body)[0] == status
    metrics = shop.call(shop.admin, "GET", "/metrics")[1].splitlines()
    assert {f'trellis_key_{it}_total{{key="app"}} 1' for it in ("searches", "writes")} < {*metrics}


def test_the_slow_log_names_the_key(shop: Shop) -> None:
    key = shop.add_key("read-only", "--name=web")
    with shop.cluster.client() as client:
        client.collection("own").upsert(range(5000), random_vectors(5000, 2), [{"a": 1}] * 5000)
    # It reads every payload, and has no time to.
    hasty = QUERY | {"deadline_ms": 2, "filter": {"must": {"is_null": {"key": "a"}}}}

    def logged() -> list[Any]:
        shop.call(key, "POST", "/v1/collections/own/search", hasty)
        return list(json.loads(shop.call(key, "GET", "/v1/slow-log")[1])["searches"])

    assert {(span["collection"], span["key"]) for span in eventually(logged)} == {("own", "web")}
    assert " web " in shop.run(key, "slow-log").stdout


def test_a_key_searches_named_vectors_but_looks_up_nothing_beyond(shop: Shop) -> None:
    key, path = shop.add_key("admin", "--collections=named"), "/collections/named"
    dense, terms = {"size": 2, "distance": "Dot"}, {"indices": [1], "values": [1]}
    settings = {"vectors": {"a": dense, "b": dense}, "sparse_vectors": {"s": {}}}
    point = {"id": 1, "vector": {"b": [1, 0], "s": terms}, "payload": {"n": 1}}
    assert shop.call(key, "PUT", path, settings)[0] == 200
    assert shop.call(key, "PUT", f"{path}/points", {"points": [point]})[0] == 200
    partitions = json.loads(shop.call(key, "GET", "/v1/cluster")[1])["partitions"]
    assert {partition["collection"] for partition in partitions} == {"named", "named/b"}
    for query in [{"query": [1, 0], "using": "b"}, {"query": terms, "using": "s"}]:
        assert '"id":1' in shop.call(key, "POST", f"{path}/points/query", query)[1]
    for call, query in [
        ("query", {"query": 1, "lookup_from": {"collection": "other", "vector": ""}}),
        ("query/groups", {"query": [1, 0], "group_by": "n", "with_lookup": "other"}),
    ]:
        assert shop.call(key, "POST", f"{path}/points/{call}", query | {"using": "b"})[0] == 403


def running(commands: list[subprocess.Popen[str]]) -> list[subprocess.Popen[str]]:
    return [command for command in commands if command.poll() is None]


def test_an_import_ends_when_its_key_is_removed(shop: Shop, tmp_path: Path) -> None:
    keys, key = shop.file.read_text(), shop.add_key("write")
    np.save(rows := tmp_path / "rows.npy", random_vectors(100))
    access = ["--url", shop.cluster.urls[0], "--ca", shop.cluster.ca, "--api-key", key]
    command = [TRELLIS, "import", "--collection=new", "--sender=1/2", rows, *access]
    twins = [subprocess.Popen(command, stderr=subprocess.PIPE, text=True) for _ in range(2)]
    try:
        # One is refused once the other has reserved the name, and waits for the second sender.
        [holder] = eventually(lambda: len(left := running(twins)) == 1 and left)
        shop.file.write_text(keys)
        eventually(lambda: not running(twins))
        assert "the API key has been changed or removed" in holder.stderr.read()
    finally:
        for twin in twins:
            twin.kill()
            twin.communicate()
    assert shop.call(shop.admin, "PUT", "/v1/collections/new", {"dim": 2})[0] == 200
