"""What only Qdrant's gRPC API has. check_python.py and check_random.py run over it too."""

import json
import os
import subprocess
from datetime import UTC, datetime
from pathlib import Path
from urllib.parse import urlsplit

import grpc
import pytest
from qdrant_client import QdrantClient, models
from shop import PROTOCOLS, assert_same, connect

from harness import TRELLIS, Cluster, claim_ports, eventually, fetch, random_vectors
from test_keys import Shop


def test_the_go_client_does_the_example_on_an_extra_port(tmp_path: Path) -> None:
    port = claim_ports(2)
    ports = ["--listen", f"127.0.0.1:{port}", "--extra-ports", str(port + 1)]
    subprocess.run([TRELLIS, "init", "--data", tmp_path], check=True)
    with subprocess.Popen(
        [TRELLIS, "serve", "--data", tmp_path, "--memory", "512MiB", "--threads", "1", *ports]
    ) as server:
        try:
            eventually(lambda: fetch(f"http://127.0.0.1:{port}/readyz"))
            command = [os.environ["QDRANT_GO_EXAMPLE"], str(port + 1)]
            ran = subprocess.run(command, capture_output=True, text=True)
        finally:
            server.kill()
    # It warns of a server whose version it cannot follow.
    assert (ran.returncode, ran.stderr) == (0, "")
    assert_same(
        list(map(json.loads, ran.stdout.splitlines())),
        [
            [[1, 1.0, 20], [2, 0.0, 30], [3, -0.6, 40]],
            [[2, 0.0, 30]],
            [[2, 0.0, 30]],
            [[3, 0.8, 0]],
        ],
    )


@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_the_oldest_client_writes_reads_and_searches(cluster: Cluster, protocol: str) -> None:
    calls = Path(__file__).with_name("oldest_calls.py")
    command = [os.environ["QDRANT_OLDEST_PYTHON"], calls, cluster.urls[0], protocol]
    subprocess.run(command, check=True)


def test_both_protocols_give_the_same_replies(cluster: Cluster) -> None:
    clients = rest, over_grpc = [connect(cluster.urls[0], it) for it in ("rest", "grpc")]
    vectors = models.VectorParams(size=1024, distance="Dot", datatype="float16")
    over_grpc.create_collection("c", vectors)
    over_grpc.create_payload_index("c", "at", "datetime")
    over_grpc.create_payload_index("c", "tag", models.KeywordIndexParams(type="keyword"))
    odd = {"n": [0, -(2**63), 1.0, 1e300, None, False, "", [], {}], '"\\\0é': {"": "\n"}}
    payloads = [{"at": f"2026-01-{1 + n % 28:02}", "tag": f"t{n % 3}", **odd} for n in range(500)]
    batch = models.Batch(ids=range(500), vectors=random_vectors(500, 1024), payloads=payloads)
    over_grpc.upsert("c", batch)
    stored = [client.retrieve("c", [7])[0].payload for client in clients]
    assert {json.dumps(one, sort_keys=True) for one in stored} == {
        json.dumps(payloads[7], sort_keys=True)
    }
    day = datetime(2026, 1, 20, tzinfo=UTC)
    late = models.Filter(must=models.FieldCondition(key="at", range=models.DatetimeRange(gte=day)))
    order = models.OrderBy(key="at", direction="desc", start_from=day)
    for call in [
        lambda client: client.scroll("c", late, limit=300, with_vectors=True),
        lambda client: client.scroll("c", order_by=order),
        lambda client: client.facet("c", "tag", late),
        lambda client: client.get_collection("c").config.params,
        lambda client: list(client.get_collection("c").payload_schema["at"].data_type),
    ]:
        assert_same(*map(call, clients))
    assert rest.count("c", late).count == sum(n % 28 >= 19 for n in range(500))


def test_a_key_has_its_rights_and_its_collections(secured: Cluster) -> None:
    shop, port = Shop(secured), urlsplit(secured.urls[0]).port
    tls = {"root_certificates": Path(secured.ca).read_bytes()}

    def codes(key: str) -> list[str]:
        client = QdrantClient(
            secured.urls[0],
            grpc_port=port,
            prefer_grpc=True,
            api_key=key,
            grpc_options=dict(tls),
            check_compatibility=False,
        )
        found = []
        for call in [
            lambda: client.query_points("own", [1, 0]),
            lambda: client.upsert("own", [models.PointStruct(id=2, vector=[0, 1])]),
            lambda: client.query_points("other", [1, 0]),
            lambda: client.count("own-live"),
            lambda: client.delete_collection("own"),
        ]:
            try:
                found.append(call() and "OK")
            except grpc.RpcError as refusal:
                found.append(refusal.code().name)
        return found

    denied = "PERMISSION_DENIED"
    assert codes("another") == ["UNAUTHENTICATED"] * 5
    assert codes(shop.add_key("read-only")) == ["OK", denied, "OK", "OK", denied]
    assert codes(shop.add_key("write", "--collections", "own")) == [
        "OK",
        "OK",
        denied,
        denied,
        denied,
    ]


def test_compression_is_refused(cluster: Cluster) -> None:
    client = connect(cluster.urls[0], "grpc", grpc_compression=grpc.Compression.Gzip)
    with pytest.raises(grpc.RpcError, match="compression is not supported"):
        client.query_points("c", [0.0] * 1024)
