"""A write that a second graph cannot take holds up only its own id."""

import os
import signal
from typing import Any

from lab import Lab, matching

from harness import eventually

STUCK, OTHER = 7, 17
BRIEF = {"deadline_ms": 2000}


def whole(id: int) -> dict[str, Any]:
    words = {"indices": [id % 10], "values": [1]}
    vectors = {"photo": [id, 0], "title": [0, id], "words": words}
    return {"id": id, "vectors": vectors, "payload": {"n": id}}


def strand_a_write(lab: Lab) -> int:
    """Leaves one insert in the first graph alone, and returns a server that holds that graph."""
    lab.up(6, memory="256MiB")
    dense = {"photo": {"dim": 2}, "title": {"dim": 2}}
    settings = {"vectors": dense, "sparse_vectors": {"words": {}}, "fields": {"n": "integer"}}
    lab.ok("PUT", "/v1/collections/c", settings)
    lab.save("upsert", [whole(id) for id in range(20)])

    def holders() -> list[set[int]] | None:
        found = {one["collection"]: set(one["replicas"]) for one in lab.status()["partitions"]}
        first, second = found["c"], found["c/title"]
        are_apart = len(first) == len(second) == 3 and len(first & second) < 2
        return [first, second] if are_apart else None

    for _ in range(5):
        lab.await_whole()
        first, second = eventually(holders)
        via, victims = min(first), sorted(second - first)[:2]
        lab.save("upsert", [whole(STUCK)], via=via)
        lab.save("delete", [STUCK], via=via)
        # A pause, unlike a death, is not noticed at once, so the next write is still admitted.
        for server in victims:
            lab.processes[server].send_signal(signal.SIGSTOP)
            os.waitpid(lab.processes[server].pid, os.WUNTRACED)
        if lab.ask("upsert", via=via, points=[whole(STUCK)])["results"][0]["outcome"] == "unknown":
            assert lab.ask("get", via=via, ids=[OTHER])["points"]
            return via
        for server in victims:
            lab.processes[server].send_signal(signal.SIGCONT)
    raise AssertionError("each pause was noticed before the write")


def test_a_scroll_that_does_not_match_a_stuck_point_is_answered(lab: Lab) -> None:
    via = strand_a_write(lab)
    others = {"must_not": matching("n", value=STUCK)["must"]}
    for chosen, limit, count in [
        (matching("n", value=OTHER), 10, 1),
        (others, 1000, 19),
        (others, 9, 9),
    ]:
        status, reply = lab.post("scroll", {"filter": chosen, "limit": limit, **BRIEF}, via=via)
        assert status == 200 and len(reply["points"]) == count, reply
    status, reply = lab.post(
        "delete-by-filter", {"filter": matching("n", value=99), **BRIEF}, via=via
    )
    assert (status, reply) == (200, {"count": 0})


def test_a_sparse_search_that_meets_a_stuck_point_has_the_other_hits(lab: Lab) -> None:
    via = strand_a_write(lab)
    query = {"using": "words", "indices": [STUCK], "vector": [1], **BRIEF}
    status, reply = lab.post("search", query, via=via)
    assert status == 200 and {hit["id"] for hit in reply["hits"]} == {STUCK, OTHER}, reply
    query = {"query": [STUCK, 0], "using": "photo", "with_vector": True, "limit": 3}
    status, reply = lab.call("POST", "/collections/c/points/query?timeout=2", query, via=via)
    assert status == 200 and len(reply["result"]["points"]) == 3, reply
