"""Searches by a sparse vector or by an id, which do not take the way of a dense search."""

import time
from collections.abc import Callable
from typing import Any

import pytest
from hardships import SlowLink, is_full_reply, random_points, repeating, slow_down_disk
from lab import Lab, known_issue, promised, within

from harness import eventually

TERMS = 50


def documents(count: int) -> list[dict[str, Any]]:
    def words(id: int) -> dict[str, Any]:
        return {"words": {"indices": [id % TERMS], "values": [1]}}

    return [point | {"vectors": words(point["id"])} for point in random_points(count)]


def by_term(term: int) -> dict[str, Any]:
    return {"using": "words", "indices": [term], "vector": [1]}


def by_id(id: int) -> dict[str, Any]:
    return {"id": id}


def spread_documents(lab: Lab) -> None:
    def has_spread() -> bool:
        collection = lab.ok("GET", "/v1/collections/c")
        return collection["partitions"] > 1 and not collection["rebalancing"]

    lab.create(dim=8, sparse_vectors={"words": {"idf": True}})
    lab.save("upsert", documents(10_500))
    assert within(180, has_spread)
    lab.await_whole()


@known_issue(1104, needs_a_race=True)
def test_a_sparse_search_waits_for_no_write_of_other_terms(lab: Lab) -> None:
    lab.up(1)
    lab.create(dim=8, sparse_vectors={"words": {}})
    lab.save("upsert", documents(TERMS))
    search = by_term(1) | {"deadline_ms": 200}
    slow_down_disk(lab, 0)
    eventually(lambda: is_full_reply(lab, search))
    with repeating(lambda: lab.saves("upsert", documents(1))):
        time.sleep(1)
        full = sum(is_full_reply(lab, search) for _ in range(20))
    promised(full == 20, f"{full} of 20 are full")


@known_issue(1206)
def test_a_sparse_search_beside_a_lost_partition_has_the_others_hits(lab: Lab) -> None:
    lab.up(4, memory="256MiB")
    spread_documents(lab)
    lab.kill(2, 3)
    eventually(lambda: any(not one["serving"] for one in lab.status()["partitions"]))

    def has_hits() -> bool:
        return bool(lab.post("search", by_term(1) | {"deadline_ms": 2000})[1].get("hits"))

    promised(within(5, has_hits))


@pytest.mark.parametrize(
    "search",
    [
        pytest.param(by_term, marks=known_issue(2303, needs_a_race=True)),
        pytest.param(by_id, marks=known_issue(2309, needs_a_race=True)),
    ],
)
def test_searches_go_round_a_server_with_a_slow_link(
    lab: Lab, search: Callable[[int], dict[str, Any]]
) -> None:
    lab.up(3, memory="256MiB")
    link = SlowLink(lab, 3)
    lab.ports[3] = 25_003
    lab.start(3, f"--advertise={link.address}")
    lab.await_whole()
    spread_documents(lab)
    # The bug needs a delay that is too short to cost the server its leases. A busy host adds to it.
    for _ in range(5):
        link.delay_s = 0
        eventually(lambda: any(one["leader"] == 3 for one in lab.status()["partitions"]))
        link.delay_s = 0.012
        time.sleep(2)
        searches = [search(n) | {"deadline_ms": 30} for n in range(150)]
        failed = sum(not is_full_reply(lab, one, n % 3) for n, one in enumerate(searches))
        promised(failed <= 7, f"{failed} of 150 failed")
