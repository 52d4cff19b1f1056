"""What one caller's requests do to another's."""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from hardships import repeating
from lab import Lab, points, within

from harness import PATIENCE_S, Cluster, eventually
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


def search_cpu_s(shop: Shop) -> float:
    """How long the one search thread has run. This stands still while others have the cores."""
    for thread in Path(f"/proc/{shop.cluster.cluster_file['servers'][0]['pid']}/task").iterdir():
        with contextlib.suppress(OSError):
            if (thread / "comm").read_text() == "search-0\n":
                return int((thread / "schedstat").read_text().split()[0]) / 1e9
    raise AssertionError("the server has no search thread")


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


def test_leaving_members_out_of_groups_holds_up_no_other_search(shop: Shop) -> None:
    """Bug 1811."""
    other = shop.add_key("read-only")
    fill(shop, points(range(700), lambda id: {"g": id, "l": [{}] * 10_000}), batch=50)
    groups = {"query": [0, 0], "group_by": "g", "limit": 1000, "group_size": 1}
    groups["with_payload"] = {"exclude": [f"l[].k{key}" for key in range(256)]}

    def longest_wait_s() -> float:
        waits_s, statuses = [], set()

        def search() -> None:
            before = search_cpu_s(shop)
            statuses.add(shop.call(other, "POST", "/v1/collections/other/search", QUERY)[0])
            waits_s.append(search_cpu_s(shop) - before)

        with repeating(search, 0.01):
            eventually(
                lambda: shop.call(shop.admin, "POST", f"{POINTS}/query/groups", groups)[0] == 200
            )
        assert 200 in statuses
        return max(waits_s)

    # A stall of this client adds to one wait, but a query that holds the thread does so every time.
    assert any(0 < longest_wait_s() < 0.6 for _ in range(5))


def test_a_bulk_change_gets_no_write_of_another_key_refused(shop: Shop) -> None:
    """Bug 1812."""
    other = shop.add_key("write")
    fill(shop, points(range(9000)), batch=1000)
    change = {"points": list(range(9000)), "payload": {"terms": "x" * 8000}}
    replies, statuses = [], []

    def is_refused() -> bool:
        began = time.monotonic()
        replies.append(shop.call(other, "POST", "/v1/collections/other/upsert", POINT)[1])
        # A write that runs out of time, as on a stalled host, is refused in the same words.
        return "arriving faster" in replies[-1] and time.monotonic() - began < 2

    def change_all() -> None:
        statuses.append(shop.call(shop.admin, "POST", f"{POINTS}/payload", change)[0])

    with repeating(change_all):
        assert not within(PATIENCE_S, is_refused)
    assert 200 in statuses
    assert any('"saved"' in reply for reply in replies)
