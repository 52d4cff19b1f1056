"""What one caller's requests do to another's, and what a caller is trusted with."""

import contextlib
import http.client
import shutil
import ssl
import time
from collections.abc import Iterator
from typing import Any

import pytest
from hardships import repeating
from lab import Lab, known_issue, points, promised, run, within

from harness import TRELLIS, Cluster, eventually
from test_keys import POINT, QUERY, Shop

POINTS = "/collections/c/points"


@pytest.fixture
def shop(lab: Lab) -> Iterator[Shop]:
    with Cluster(lab.directory, 1, "--tls", memory="1GiB") as cluster:
        yield Shop(cluster)


def fill(shop: Shop, rows: list[dict[str, Any]], batch: int) -> None:
    """Saves them in the new collection `c`."""
    shop.call(shop.admin, "PUT", "/v1/collections/c", {"dim": 2})
    for at in range(0, len(rows), batch):
        body = {"points": rows[at : at + batch]}
        eventually(lambda body=body: shop.call(shop.admin, "PUT", POINTS, body)[0] == 200)


def test_the_filters_of_a_query_and_its_prefetch_break_no_link_between_servers(lab: Lab) -> None:
    lab.up(4, memory="256MiB")
    lab.create()
    lab.save("upsert", points(range(100), lambda _: {"a": 1}))
    [via] = {*lab.ports} - {*lab.status()["partitions"][0]["replicas"]}
    search = {"query": [0, 0], "filter": {"must": [{"key": "a", "is_empty": False}] * 128}}

    nested = search
    for _ in range(16):
        nested = search | {"prefetch": nested}
    for query in (search | {"prefetch": search}, nested):
        assert within(20, lambda it=query: lab.call("POST", f"{POINTS}/query", it, via)[0] == 200)
    assert not any("cannot be decoded" in lab.log(server).read_text() for server in lab.ports)


@known_issue(1811, needs_a_race=True)
def test_leaving_members_out_of_groups_holds_up_no_other_search(shop: Shop) -> None:
    other = shop.add_key("read-only")
    fill(shop, points(range(700), lambda id: {"g": id, "l": [{}] * 10_000}), batch=50)
    groups = {"query": [0, 0], "group_by": "g", "limit": 1000, "group_size": 1}
    groups["with_payload"] = {"exclude": [f"l[].k{key}" for key in range(256)]}
    waits_s = []

    def search() -> None:
        began = time.monotonic()
        shop.call(other, "POST", "/v1/collections/other/search", QUERY)
        waits_s.append(time.monotonic() - began)

    with repeating(search, 0.01):
        eventually(
            lambda: shop.call(shop.admin, "POST", f"{POINTS}/query/groups", groups)[0] == 200
        )
    promised(max(waits_s) < 0.6, f"a search took {max(waits_s):.1f} s")


@known_issue(1812, needs_a_race=True)
def test_a_bulk_change_gets_no_write_of_another_key_refused(shop: Shop) -> None:
    other = shop.add_key("write")
    fill(shop, points(range(9000)), batch=1000)
    change = {"points": list(range(9000)), "payload": {"terms": "x" * 8000}}

    def is_refused() -> bool:
        return (
            "arriving faster" in shop.call(other, "POST", "/v1/collections/other/upsert", POINT)[1]
        )

    with repeating(lambda: shop.call(shop.admin, "POST", f"{POINTS}/payload", change)):
        promised(not within(60, is_refused))


@known_issue(904)
def test_a_limited_key_cannot_tell_that_a_name_is_the_alias_of_another_collection(
    shop: Shop,
) -> None:
    key = shop.add_key("read-only", "--collections=own*")
    alias, free = (shop.call(key, "GET", f"/v1/collections/own-{it}")[0] for it in ["live", "no"])
    promised(alias == free, f"{alias} and {free}")


@known_issue(905)
def test_a_certificate_is_revoked_without_a_restart(shop: Shop) -> None:
    certs = shop.cluster.directory / "certs"
    run(TRELLIS, "certs", "former", "--dir", certs)
    former = ssl.create_default_context(cafile=shop.cluster.ca)
    former.load_cert_chain(certs / "former/cert.pem", certs / "former/key.pem")

    def is_trusted() -> bool:
        link = http.client.HTTPSConnection(shop.cluster.urls[0].split("/")[-1], context=former)
        with contextlib.closing(link):
            link.request("GET", "/v1/cluster")
            return link.getresponse().status != 401

    assert is_trusted()
    shutil.copy(certs / "former/cert.pem", certs / "127.0.0.1/revoked.pem")
    promised(within(5, lambda: not is_trusted()))
