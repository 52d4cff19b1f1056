"""Calls through Qdrant's API, gRPC and the Python client."""

import json
import os
import signal
import socket
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import grpc
import numpy as np
import pytest
from lab import matching, points, promised, run, within

import trellis
from harness import TRELLIS, is_listening, random_vectors

QDRANT, PLANE = "/collections/c", {"vectors": {"size": 2, "distance": "Euclid"}}


def test_only_one_of_concurrent_qdrant_creates_succeeds(lab):
    lab.up(3)
    for _ in range(20):
        replies = [lab.send("PUT", QDRANT, PLANE, via=n % 3) for n in range(9)]
        promised(sum(receive()[0] == 200 for receive in replies) <= 1)
        lab.ok("DELETE", QDRANT)


@pytest.mark.parametrize("serial", [2**64 + 1, -(2**63) - 1, 10**40 + 1])
def test_python_returns_a_payloads_long_integer_as_it_was_sent(lab, serial):
    lab.up(1)
    payloads = [{"serial": serial}]
    with trellis.Client(f"http://{lab.address(0)}") as client:
        collection = client.create("c", dim=2)
        collection.upsert([1], [[1, 0]], payloads)
        (stored,) = lab.ok("POST", "/v1/collections/c/get", {"ids": [1]})["points"]
        assert [stored["payload"]] == payloads
        reads = [
            collection.get([1]).payloads,
            collection.scroll().payloads,
            collection.search([1, 0], with_payload=True, deadline=20).payloads,
            *collection.search_many([[1, 0]], with_payload=True, deadline=20).payloads,
        ]
    promised(reads == [payloads] * 4, reads)


def test_a_qdrant_hit_has_the_vector_and_the_payload_of_one_upsert(lab):
    lab.up(3)
    lab.ok("PUT", QDRANT, PLANE)
    query = {"query": [0, 0], "with_payload": True, "with_vector": True}
    with ThreadPoolExecutor(1) as pool:
        for version in range(1000):
            new = [
                {"id": id, "vector": [version, id], "payload": {"v": version}} for id in range(9)
            ]
            writing = pool.submit(lab.ok, "PUT", f"{QDRANT}/points", {"points": new})
            while not writing.done():
                hits = lab.ok("POST", f"{QDRANT}/points/query", query)["result"]["points"]
                promised(all(hit["vector"][0] == hit["payload"]["v"] for hit in hits), hits)
            writing.result()


def test_a_qdrant_delete_takes_the_hex_id_that_a_scroll_gave(lab):
    lab.up(1)
    lab.create(id_type="string")
    lab.save("upsert", [{"id": "0123456789abcdef" * 2, "vector": [1, 2]}])
    [point] = lab.ok("POST", f"{QDRANT}/points/scroll", {})["result"]["points"]
    status, _ = lab.call("POST", f"{QDRANT}/points/delete", {"points": [point["id"]]})
    promised(status == 400 or lab.ask("count")["count"] == 0)


def test_qdrant_recommends_by_any_filter_that_it_counts_by(lab):
    lab.up(1)
    lab.create()
    lab.save("upsert", points(range(9)))
    wide = {"filter": {"must": matching("a", value=1)["must"] * 128}}
    lab.ok("POST", f"{QDRANT}/points/count", wide)
    status, reply = lab.call("POST", f"{QDRANT}/points/recommend", {"positive": [1], **wide})
    promised(status == 200, reply)


def test_import_and_python_store_one_float32_as_one_number(lab):
    lab.up(1)
    prices = np.full(2, 19.99, np.float32)
    lab.load(random_vectors(2), price=prices)
    with trellis.Client(lab.url()) as client:
        client.collection("c").set_payload([0], [{"price": prices[0]}])
    changed, imported = lab.ask("get", ids=[0, 1])["points"]
    promised(changed["payload"] == imported["payload"], changed)


@pytest.mark.parametrize("verb", ["upsert", "set_payload", "delete"])
def test_a_python_search_is_answered_while_a_write_is_prepared(lab, verb):
    class Long:
        """Stands for a column so long that a whole search is made while it is read."""

        def __init__(self, item):
            self.item = item

        def __iter__(self):
            ended, _ = wait([pool.submit(shop.search, [1, 2], deadline=20)], timeout=20)
            promised(ended and not ended.pop().exception())
            yield self.item

    ids, payloads = Long(1), Long({"a": 1})
    columns = {"upsert": [ids, [[1, 2]], payloads], "set_payload": [ids, payloads], "delete": [ids]}
    lab.up(1)
    with trellis.Client(lab.url()) as client, ThreadPoolExecutor(1) as pool:
        shop = client.create("c", 2)
        shop.upsert([1], [[1, 2]])
        getattr(shop, verb)(*columns[verb])


def test_a_write_through_an_alias_keeps_its_time_limit(lab):
    def seconds(id):
        time.sleep(0.5 * id)
        began = time.monotonic()
        lab.post("upsert", {"points": points([id])}, "live")
        return time.monotonic() - began

    lab.up(3)
    lab.create()
    lab.ok("PUT", "/v1/aliases/live", {"collection": "c"})
    lab.kill(1, 2)
    with ThreadPoolExecutor(6) as pool:
        promised(max(pool.map(seconds, range(6))) < 6.5)


def test_a_call_by_filter_through_an_alias_ends_at_its_deadline(lab):
    lab.up(3)
    lab.create()
    lab.ok("PUT", "/v1/aliases/live", {"collection": "c"})
    lab.kill(1, 2)
    for verb in ("count", "scroll", "delete-by-filter"):
        request = {"filter": {"must": {"has_id": [1]}}, "deadline_ms": 100}
        status, reply = lab.post(verb, request, "live")
        promised(status == 504 and "within the deadline" in reply["error"]["message"])


def test_qdrants_timeout_bounds_a_batch_of_writes(lab):
    lab.up(3)
    lab.ok("PUT", QDRANT, PLANE)
    batch = {"operations": [{"upsert": {"points": [point]}} for point in points(range(5000))]}
    began = time.monotonic()
    lab.call("POST", f"{QDRANT}/points/batch?timeout=1", batch)
    promised(time.monotonic() - began < 2.5)


def test_local_servers_end_with_a_program_that_has_forked_workers(lab):
    program = """if True:
        import os, pathlib, signal, trellis
        client = trellis.LocalClient("data", memory="256MiB")
        pathlib.Path("address").write_text(client.url.removeprefix("https://"))
        os.kill(os.getpid(), signal.SIGKILL) if os.fork() else signal.pause()
    """
    (lab.directory / "trellis").symlink_to(TRELLIS)
    env = os.environ | {"PATH": str(lab.directory)}
    parent = lab.spawn(sys.executable, "-c", program, env=env, start_new_session=True)
    assert parent.wait() == -signal.SIGKILL
    address = (lab.directory / "address").read_text()
    has_ended = within(15, lambda: not is_listening(address))
    os.killpg(parent.pid, signal.SIGKILL)
    assert within(60, lambda: not is_listening(address))
    promised(has_ended)


def test_a_server_that_was_paused_saves_no_write_that_breaks_a_declared_field(lab):
    lab.up(3)
    lab.create()
    for field in map("field{}".format, range(30)):
        with lab.paused(2):
            lab.ok("PUT", f"{QDRANT}/index", {"field_name": field, "field_schema": "integer"})
            body = {"points": [{"id": 1, "vector": [1, 2], "payload": {field: "text"}}]}
            receive = lab.send("PUT", f"{QDRANT}/points", body, via=2)
        promised(receive()[0] != 200)


def test_expired_grpc_calls_fail_no_other_on_their_connection(lab):
    def field(number, data):
        return bytes([number << 3 | 2, len(data)]) + data

    lab.up(1)
    lab.create()
    name, vector = field(1, b"c"), field(2, struct.pack("<2f", 1, 2))
    upsert = name + b"".join(field(2, bytes([8, id]) + vector) for id in range(100))
    with grpc.insecure_channel(lab.address(0), [("grpc.enable_http_proxy", 0)]) as channel:
        search, write = (
            channel.unary_unary(f"/trellis.v1.Trellis/{n}") for n in ("Search", "Upsert")
        )
        for _ in range(20):
            write(upsert, timeout=30, wait_for_ready=True)
            with lab.paused(0):
                written = write.future(upsert, timeout=30)
                for call in [search.future(name + vector, timeout=0.3) for _ in range(100)]:
                    assert call.code() == grpc.StatusCode.DEADLINE_EXCEEDED
            promised(written.code() == grpc.StatusCode.OK, written.details())


@pytest.mark.parametrize("was_open", [False, True])
def test_a_local_clients_cluster_is_closed_to_other_programs(lab, monkeypatch, was_open):
    data = lab.directory / "my data"
    if was_open:
        command = [TRELLIS, "cluster", "run", "--servers=1", "--memory=256MiB", "--dir", data]
        subprocess.run(command, input=b"", check=True)
    (lab.directory / "trellis").symlink_to(TRELLIS)
    monkeypatch.setenv("PATH", str(lab.directory))
    monkeypatch.setenv("TRELLIS_CA", "missing.pem")
    with trellis.LocalClient(data, memory="256MiB") as client:
        client.create("c", 2)
        lab.ports[0] = int(client.url.rpartition(":")[2])
        promised(lab.call("DELETE", "/v1/collections/c")[0] == 401)
        with pytest.raises(trellis.TrellisError, match="API key"):
            trellis.Client(client.url, ca=client.ca)
    with trellis.LocalClient(data) as again:
        assert again.collection("c").info().count == 0 and again.api_key == client.api_key
    assert (data / "cluster.json").stat().st_mode & 0o077 == 0


def slow_the_link():
    run("ip", "link", "set", "lo", "mtu", "1500")
    run(*"tc qdisc add dev lo root tbf rate 1mbit burst 32kb latency 200ms".split())


@pytest.mark.parametrize(
    ("name", "words", "rows"),
    [
        ("new", ["import", "rows.parquet"], 1000),
        ("c", ["import", "rows.parquet", "--append"], 700),
        ("c", ["export", "out.parquet"], 300),
    ],
)
def test_a_command_moves_its_rows_over_a_slow_link(lab, name, words, rows):
    lab.up(1)
    lab.load(random_vectors(rows, 1024))
    slow_the_link()
    promised(lab.succeeds(*words, name=name))


def test_a_page_of_long_ids_is_small_enough_for_a_slow_link(lab):
    ids = [f"{row:/>500}" for row in range(2500)]
    lab.up(1)
    lab.load(random_vectors(len(ids)), id=ids)
    pages = [lab.ask("ids")]
    while pages[-1]["next"]:
        pages.append(lab.ask("ids", **{"from": pages[-1]["next"]}))
    assert sorted(id for page in pages for id in page["ids"]) == sorted(ids)
    # 1 Mbit/s carries this in half of a read's 8 s.
    promised(max(len(json.dumps(page)) for page in pages) < 500_000)


def test_a_python_upsert_is_saved_over_a_slow_link(lab):
    lab.up(1)
    lab.create(dim=256)
    slow_the_link()
    with trellis.Client(lab.url(), timeout=2) as client:
        try:
            client.collection("c").upsert(range(900), random_vectors(900, 256), progress=False)
        except trellis.UnknownOutcome as error:
            promised(False, error)


def test_a_stopping_server_refuses_a_write_that_is_still_arriving(lab):
    lab.up(1)
    lab.create()
    body = json.dumps({"points": points([1])}).encode()
    head = "POST /v1/collections/c/upsert HTTP/1.1\r\nExpect: 100-continue\r\n"
    head += f"Host: {lab.address(0)}\r\nContent-Length: {len(body)}\r\n\r\n"
    with socket.create_connection(("127.0.0.1", lab.ports[0]), timeout=60) as link:
        link.sendall(head.encode())
        assert link.recv(1000).startswith(b"HTTP/1.1 100")
        lab.processes[0].terminate()
        within(3, lambda: lab.processes[0].poll() is not None)
        link.sendall(body)
        promised(link.recv(1000).startswith((b"HTTP/1.1 503", b"HTTP/1.1 200")))
    assert lab.processes[0].wait(60) == 0


def test_qdrant_gives_as_many_groups_as_asked_while_their_values_change(lab):
    lab.up(1)
    lab.ok("PUT", QDRANT, PLANE)
    lab.ok("PUT", f"{QDRANT}/points", {"points": points(range(40), lambda id: {"g": id})})
    query = {"query": [0, 1], "group_by": "g", "group_size": 1, "limit": 5, "with_vector": True}
    with ThreadPoolExecutor(1) as pool:
        for version in range(200):
            change = {"points": [version % 4], "payload": {"g": 100 + version}}
            writing = pool.submit(lab.ok, "POST", f"{QDRANT}/points/payload", change)
            while not writing.done():
                reply = lab.ok("POST", f"{QDRANT}/points/query/groups", query)
                assert len(reply["result"]["groups"]) == 5
            writing.result()


def test_a_server_that_has_just_restarted_refuses_no_write(lab):
    lab.up(4)
    lab.create()
    for server in [0, 1, 2, 3] * 2:
        lab.restart(server)
        status, deadline = 0, time.monotonic() + 60
        while status != 200:
            assert time.monotonic() < deadline
            status, reply = lab.post("upsert", {"points": points([1])}, via=server)
        promised(reply["results"][0]["outcome"] == "saved", reply)
        lab.await_ready(server)
