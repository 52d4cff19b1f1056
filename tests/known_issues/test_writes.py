"""Writes that once did something other than what was asked."""

import json
import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from lab import Lab, matching, old_build, points

from harness import PATIENCE_S, TRELLIS, eventually

C, QDRANT = "/v1/collections/c", "/collections/c/points"


def change(lab, *sets, via=0):
    return lab.post("payload", {"points": [{"id": 1, "set": one} for one in sets]}, via=via)


def payload(lab):
    return lab.ask("get", ids=[1])["points"][0]["payload"]


def test_no_kind_of_write_is_made_after_it_has_waited_for_a_paused_server(lab):
    lab.up(3)
    lab.create()
    lab.create("other")
    lab.save("upsert", points([1], lambda _: {"a": 1}), via=2)
    lab.ok("PUT", "/v1/aliases/kept", {"collection": "c"})
    lab.await_whole()
    rename = {"rename_alias": {"old_alias_name": "kept", "new_alias_name": "renamed"}}
    writes = [
        ("POST", f"{C}/upsert", {"points": points([2])}),
        ("POST", f"{C}/delete", {"ids": [1]}),
        ("POST", f"{C}/payload", {"points": [{"id": 1, "set": {"b": 1}}]}),
        ("POST", f"{C}/delete-by-filter", {"filter": matching("a", value=1)}),
        ("PATCH", C, {"fields": {"a": "integer"}}),
        ("PUT", "/v1/collections/new", {"dim": 2}),
        ("DELETE", "/v1/collections/other", None),
        ("PUT", "/v1/aliases/kept", {"collection": "other"}),
        ("DELETE", "/v1/aliases/kept", None),
        ("PUT", QDRANT, {"points": points([3])}),
        ("POST", f"{QDRANT}/delete", {"filter": {}}),
        ("POST", f"{QDRANT}/payload/clear", {"points": [1]}),
        ("POST", f"{QDRANT}/batch", {"operations": [{"delete": {"points": [1]}}]}),
        ("POST", "/collections/aliases", {"actions": [rename]}),
        ("DELETE", "/collections/other", None),
    ]
    with lab.paused(2):
        replies = [lab.send(*write, via=2) for write in writes]
        time.sleep(2)
    assert not [write for write, reply in zip(writes, replies, strict=True) if reply()[0] == 200]

    assert [point["id"] for point in lab.ask("get", ids=[1, 2, 3])["points"]] == [1]
    assert payload(lab) == {"a": 1}
    listed = lab.ok("GET", "/v1/collections")["collections"]
    assert [(one["name"], one["fields"]) for one in listed] == [("c", {}), ("other", {})]
    assert lab.ok("GET", "/v1/aliases")["aliases"] == [{"alias": "kept", "collection": "c"}]
    lab.save("upsert", points([2]), via=2)


def pipeline(lab: Lab, via: int, *requests: tuple[str, str, object]) -> socket.socket:
    """Sends the requests on one connection, which the last of them closes."""
    link = socket.create_connection(("127.0.0.1", lab.ports[via]), PATIENCE_S)
    for left, (method, path, body) in enumerate(requests, 1 - len(requests)):
        text, close = json.dumps(body), "" if left else "Connection: close\r\n"
        head = f"{method} {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(text)}\r\n"
        link.sendall(f"{head}{close}\r\n{text}".encode())
    return link


def statuses(link: socket.socket) -> list[int]:
    with link, link.makefile("rb") as replies:
        return [int(status) for status in re.findall(rb"HTTP/1.1 (\d+)", replies.read())]


UPSERTS = [
    ("POST", f"{C}/upsert", {"points": points([2])}),
    ("PUT", QDRANT, {"points": points([2])}),
]


def test_a_write_behind_other_requests_at_a_paused_server_undoes_no_delete(lab: Lab) -> None:
    lab.up(3)
    lab.create()
    lab.save("upsert", points([1, 2]), via=2)
    with lab.paused(2):
        links = [pipeline(lab, 2, *[("POST", f"{C}/count", {})] * 6, one) for one in UPSERTS]
        time.sleep(3)
        lab.save("delete", [2])
    assert [statuses(link)[6] for link in links] == [503, 503]
    assert not lab.ask("get", ids=[2])["points"]


@pytest.mark.parametrize("padding", [0, 100], ids=["in the buffer", "in the socket"])
def test_a_write_behind_unread_replies_undoes_no_delete(lab: Lab, padding: int) -> None:
    lab.up(1)
    lab.create()
    lab.save("upsert", points(range(2, 22), lambda _: {"text": "x" * 30_000}))
    gets = [("POST", f"{C}/get", {"ids": list(range(2, 22))})] * 30
    gets += [("POST", f"{C}/get", {"ids": list(range(100, 150))})] * padding
    links = [pipeline(lab, 0, *gets, one) for one in UPSERTS]
    time.sleep(2)
    lab.save("delete", [2])
    assert [statuses(link)[len(gets)] for link in links] == [503, 503]
    assert not lab.ask("get", ids=[2])["points"]
    eventually(lambda: statuses(pipeline(lab, 0, gets[0], *UPSERTS)) == [200] * 3)


def test_a_change_follows_a_path_and_keeps_the_members_beside_it(lab):
    lab.up(3)
    lab.create(fields={"seller.banned": "bool"})
    first = {"seller": {"id": 7, "banned": False}, "offers": [{"price": 1}], "a.com": 1}
    lab.save("upsert", points([1], lambda _: first))
    lab.save("payload", [{"id": 1, "set": {"seller.banned": True, '"a.com"': None}}])
    assert lab.ask("count", filter=matching("seller.banned", value=True))["count"] == 1

    def set_one(n):
        lab.save("payload", [{"id": 1, "set": {f"seller.stats.n{n}": n}}], via=n % 3)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(set_one, range(24)))
    lab.save("payload", [{"id": 1, "set": one} for one in ({"x": {"y": 1}}, {"x.z": 2})])
    seller = {"id": 7, "banned": True, "stats": {f"n{n}": n for n in range(24)}}
    last = {"seller": seller, "offers": [{"price": 1}], "x": {"y": 1, "z": 2}}
    assert payload(lab) == last

    for bad in [
        {"seller.banned": "yes"},
        {"seller.banned.since": 2020},
        {'"seller.banned"': False},
        {"offers[].price": 2},
        {"x": 1, "x.y": 2},
        {".".join("a" * 32): [1]},
    ]:
        assert change(lab, bad)[0] == 400, bad
    assert lab.post("upsert", {"points": points([1], lambda _: {"seller.banned": True})})[0] == 400
    for through in ("offers.price", "seller.id.high"):
        body = {"points": [{"id": 1, "set": {through: 2}}]}
        code = eventually(lambda body=body: lab.ask("payload", **body)["results"][0].get("code"))
        assert code == "invalid_argument"
    assert payload(lab) == last


def test_the_collection_of_an_alias_is_deleted_only_through_qdrants_api_and_that_is_logged(lab):
    lab.up(1)
    lab.create("photos-v2")
    lab.ok("PUT", "/v1/aliases/photos", {"collection": "photos-v2"})
    for query in ("", "?force=true"):
        status, reply = lab.call("DELETE", f"/v1/collections/photos-v2{query}")
        assert status == 400 and "`photos`" in json.dumps(reply)
    assert lab.ok("GET", "/v1/collections/photos")["name"] == "photos-v2"

    lab.create("photos-v3")
    lab.ok("PUT", "/v1/aliases/photos", {"collection": "photos-v3"})
    lab.ok("DELETE", "/v1/collections/photos-v2")
    lab.ok("DELETE", "/collections/photos-v3")
    assert lab.ok("GET", "/v1/aliases")["aliases"] == []
    for name in ("photos-v2", "photos-v3"):
        eventually(lambda name=name: name in lab.log(0).read_text())


def test_what_needs_format_9_is_refused_or_done_without_it_beside_older_servers(lab):
    lab.up(3, program=old_build("5b5237a6"))
    lab.program = TRELLIS
    lab.restart(0)
    lab.await_whole()
    lab.create()
    lab.save("upsert", points([1]))
    lab.ok("PUT", "/v1/aliases/live", {"collection": "c"})
    assert lab.call("DELETE", C)[0] == 400
    status, reply = change(lab, {"a.b": 1})
    assert status == 400 and "finalized" in json.dumps(reply)
    status, reply = lab.call("PATCH", C, {"fields": {"owner": "uuid"}})
    assert status == 400 and "finalized" in json.dumps(reply)
    assert lab.call("PUT", "/v1/collections/d", {"dim": 2, "fields": {"owner": "uuid"}})[0] == 400
    lab.ok("PUT", "/collections/c/index", {"field_name": "a[].b", "field_schema": "integer"})
    lab.ok("PUT", "/collections/c/index", {"field_name": "owner", "field_schema": "uuid"})
    assert lab.ok("GET", C, via=1)["fields"] == {"a.b": "integer", "owner": "keyword"}
    lab.ok("DELETE", "/v1/aliases/live")
    lab.ok("DELETE", C)
    assert not any("cannot be decoded" in lab.log(server).read_text() for server in range(3))
