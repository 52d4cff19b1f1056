"""Searches by a sparse vector, by an id or among listed ids, which read replicas without a walk."""

import itertools
import math
import time
from collections.abc import Callable
from typing import Any

import numpy as np
import pytest
from hardships import SlowLink, is_full_reply, random_points, repeating, slow_down_disk
from lab import Lab, known_issue, promised, within

from harness import eventually, random_vectors

TERMS, DOCUMENTS = 50, 10_500
PATIENT = {"deadline_ms": 20_000}


def documents(count: int, seed: int = 0) -> list[dict[str, Any]]:
    """Only their dense vectors depend on the seed. Each has one term, whose value is its id."""

    def document(id: int, vector: list[float]) -> dict[str, Any]:
        words = {"indices": [id % TERMS], "values": [id + 1]}
        return {"id": id, "vector": vector, "vectors": {"words": words}, "payload": {"words": id}}

    return list(itertools.starmap(document, enumerate(random_vectors(count, seed=seed).tolist())))


def by_term(term: int) -> dict[str, Any]:
    return {"using": "words", "indices": [term % TERMS], "vector": [1]}


def by_id(id: int) -> dict[str, Any]:
    return {"id": id}


def among(ids: list[int]) -> dict[str, Any]:
    return {"vector": [1] * 8, "filter": {"must": [{"has_id": ids}]}}


def ids_of(reply: dict[str, Any]) -> list[int]:
    return [hit["id"] for hit in reply["hits"]]


def has_spread(lab: Lab) -> bool:
    collection = lab.ok("GET", "/v1/collections/c")
    return collection["partitions"] > 1 and not collection["rebalancing"]


def spread_documents(lab: Lab) -> None:
    lab.create(dim=8, sparse_vectors={"words": {"idf": True}})
    lab.save("upsert", documents(DOCUMENTS))
    assert within(180, lambda: has_spread(lab))
    lab.await_whole()


def spread_with_a_link(lab: Lab) -> SlowLink:
    """Four servers, of which the last is reached through the link."""
    lab.up(3, memory="256MiB")
    link = SlowLink(lab, 3)
    lab.ports[3] = 25_003
    lab.start(3, f"--advertise={link.address}")
    lab.await_whole()
    spread_documents(lab)
    return link


@pytest.mark.parametrize("idf", [False, True])
def test_a_sparse_search_waits_for_no_write_of_other_terms(lab: Lab, idf: bool) -> None:
    lab.up(1)
    lab.create(dim=8, sparse_vectors={"words": {"idf": idf}})
    lab.save("upsert", documents(TERMS))
    slow_down_disk(lab, 0, delay_ms=1500)
    # The overwrite takes several syncs, and a search has time for none.
    saved = lab.send("POST", "/v1/collections/c/upsert", {"points": documents(1, seed=1)})
    for _ in range(20):
        assert is_full_reply(lab, by_term(1) | {"deadline_ms": 1200})
        time.sleep(0.2)
    saved()


@known_issue(5461, needs_a_race=True)
def test_sparse_and_listed_searches_are_exact_while_their_points_move(lab: Lab) -> None:
    """They move first by rebalancing, and then by overwrites that change only dense vectors."""
    lab.up(4, memory="256MiB")
    lab.create(dim=8, sparse_vectors={"words": {"idf": True}})
    lab.save("upsert", documents(DOCUMENTS))
    having, turns, seeds = DOCUMENTS // TERMS, itertools.count(), itertools.count(1)
    weight = math.log1p((DOCUMENTS - having + 0.5) / (having + 0.5))
    busy, wrong_scores = range(DOCUMENTS - 2 * TERMS, DOCUMENTS), []

    def full_reply(search: dict[str, Any]) -> dict[str, Any]:
        def answer() -> dict[str, Any] | None:
            reply = lab.ask("search", via=next(turns) % 4, **search, **PATIENT)
            return None if reply["partial"] else reply

        return eventually(answer)

    def check() -> None:
        term = next(turns) % TERMS
        best = list(range(term, DOCUMENTS, TERMS))[:-11:-1]
        reply = full_reply(by_term(term))
        assert ids_of(reply) == best
        distance, expected = reply["hits"][0]["distance"], -weight * (best[0] + 1)
        # Miscounting every busy point could not make a larger error than this.
        assert distance == pytest.approx(expected, rel=5e-3)
        if distance != pytest.approx(expected, rel=1e-6):
            wrong_scores.append((distance, expected))
        assert sorted(ids_of(full_reply(among([*busy, 10**9]) | {"k": 200}))) == list(busy)

    # Rebalancing gives way to searches, so these leave it time.
    for _ in range(40):
        check()
        time.sleep(0.1)
    assert within(180, lambda: has_spread(lab))
    with repeating(lambda: lab.saves("upsert", documents(DOCUMENTS, next(seeds))[busy.start :])):
        for _ in range(100):
            check()
    promised(not wrong_scores, wrong_scores)


def test_a_sparse_search_beside_a_lost_partition_has_the_others_hits(lab: Lab) -> None:
    lab.up(4, memory="256MiB")
    spread_documents(lab)
    own = list(range(1, DOCUMENTS, TERMS))[::-1]
    lab.save("payload", [{"id": id, "set": {"price": 1}} for id in own[::2]])
    homes = {point["id"]: point["partition"] for point in lab.ask("get", ids=own)["points"]}
    partitions = lab.status()["partitions"]
    lost = {one["id"] for one in partitions if {2, 3} <= {*one["replicas"]}}
    assert 0 < len(lost) < len(partitions)
    lab.kill(2, 3)

    def has_the_others_hits(k: int) -> bool:
        reply = lab.post("search", by_term(1) | {"k": k, "deadline_ms": 5000})[1]
        best = [id for id in own if homes[id] not in lost][:k]
        named = {*reply.get("missing_partitions", ())}
        return named == lost and reply["partial"] and ids_of(reply) == best

    assert within(20, lambda: has_the_others_hits(10))
    assert within(20, lambda: has_the_others_hits(len(own)))


@known_issue(2303, needs_a_race=True)
@pytest.mark.parametrize("search", [by_term, by_id])
def test_searches_go_round_a_server_with_a_slow_link(
    lab: Lab, search: Callable[[int], dict[str, Any]]
) -> None:
    link = spread_with_a_link(lab)
    # A point that is read has this name, and so does a scan with this filter.
    link.marker = b"words"
    marked = {"filter": {"must": [{"key": "words", "range": {"gte": 0}}]}}
    options = PATIENT | (marked if search is by_term else {})

    def searches_that_cross() -> int:
        link.delay_s = 0
        eventually(lambda: any(one["leader"] == 3 for one in lab.status()["partitions"]))
        # This is too short to cost the server its leases.
        link.delay_s = 0.012
        time.sleep(2)
        crossed = 0
        for n in range(60):
            link.marked = 0
            assert is_full_reply(lab, search(n) | options, n % 3)
            crossed += link.marked > 0
        return crossed

    # While a busy host makes every server as slow, there is no way round.
    promised(any(searches_that_cross() <= 3 for _ in range(8)))


def test_searches_are_hedged_at_a_server_that_seems_well_and_never_answers(lab: Lab) -> None:
    link = spread_with_a_link(lab)
    # Only connections that carry scans have this, so heartbeats still pass.
    link.marker, link.swallows = b"PRI * HTTP/2", True
    lab.restart(0)
    lab.await_ready(0)
    # Only a sparse search shows that the server has heard who has every partition.
    eventually(lambda: is_full_reply(lab, by_term(0) | PATIENT))
    for n in range(10):
        for search in among(list(range(5000))), by_term(n), by_id(n):
            status, reply = lab.post("search", search | PATIENT)
            assert status == 200 and not reply["partial"], reply
    assert link.marked > 0


def test_a_search_among_as_many_listed_ids_as_are_allowed_costs_little(lab: Lab) -> None:
    lab.up(3)
    rows = random_vectors(20_000)
    lab.load(rows)
    lab.save("delete", list(range(0, 2000, 2)))
    lab.save("upsert", random_points(1, 30_000))
    # A tenth have been deleted, and a tenth were never there.
    listed = list(range(0, 18_000, 2)) + list(range(20_000, 21_000))
    present = np.array(listed[1000:9000])
    nearest = present[np.argsort(((rows[present] - 1) ** 2).sum(axis=1))[:10]].tolist()

    def cpu_s() -> float:
        return sum(server["cpu_seconds"] for server in lab.status()["servers"])

    def cost_s() -> float:
        before = cpu_s()
        reply = lab.ask("search", **among(listed), **PATIENT)
        assert not reply["partial"] and ids_of(reply) == nearest
        return cpu_s() - before

    # Even one core must be able to do it within the default deadline.
    assert within(20, lambda: cost_s() < 0.046), f"it took {cost_s():.3f} s of CPU"
