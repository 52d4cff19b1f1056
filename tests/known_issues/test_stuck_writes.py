"""A write that a second graph cannot take holds up only its own id."""

import os
import signal
import time
from typing import Any

import pytest
from lab import Lab, matching

from harness import eventually

STUCK, OTHER = 7, 17
BRIEF = {"deadline_ms": 2000}


def whole(id: int) -> dict[str, Any]:
    words = {"indices": [id % 10], "values": [1]}
    vectors = {"photo": [id, 0], "title": [0, id], "words": words}
    return {"id": id, "vectors": vectors, "payload": {"n": id}}


def strand_a_write(lab: Lab, kind: str) -> int:
    """Leaves one write in the first graph alone, and returns a server that holds that graph."""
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

    def signal_each(servers: list[int], number: signal.Signals) -> None:
        for server in servers:
            lab.processes[server].send_signal(number)
            if number == signal.SIGSTOP:
                os.waitpid(lab.processes[server].pid, os.WUNTRACED)

    new = {"points": [whole(STUCK) | {"payload": {"n": STUCK, "is_new": True}}]}
    verb, body = ("delete", {"ids": [STUCK]}) if kind == "delete" else ("upsert", new)
    for _ in range(5):
        lab.await_whole()
        first, second = eventually(holders)
        via = next(one["leader"] for one in lab.status()["partitions"] if one["collection"] == "c")
        victims, laggard = sorted(second - first)[:2], [min(first - second - {via})]
        lab.save("upsert", [whole(STUCK)], via=via)
        # A pause, unlike a death, is not noticed at once, so the next write is still admitted.
        if kind == "insert":
            lab.save("delete", [STUCK], via=via)
            signal_each(victims, signal.SIGSTOP)
            reply = lab.send("POST", f"/v1/collections/c/{verb}", body, via)
        else:
            # The second graph marks its copy, and then the first waits for a replica's lease.
            signal_each(laggard, signal.SIGSTOP)
            reply = lab.send("POST", f"/v1/collections/c/{verb}", body, via)
            time.sleep(0.5)
            signal_each(victims, signal.SIGSTOP)
            signal_each(laggard, signal.SIGCONT)
        status, said = reply()
        if status == 200 and said["results"][0]["outcome"] == "unknown":
            query = {"using": "photo", "vector": [STUCK, 0], "k": 1, "with_payload": True}
            nearest = lab.ask("search", via=via, **query, **BRIEF)["hits"][0]
            if nearest["id"] != STUCK if kind == "delete" else "is_new" in nearest["payload"]:
                assert lab.ask("get", via=via, ids=[OTHER])["points"]
                return via
        signal_each(victims, signal.SIGCONT)
    raise AssertionError("no pause came between the two graphs' writes")


@pytest.mark.parametrize("kind", ["insert", "overwrite", "delete"])
def test_reads_that_do_not_need_a_stuck_point_are_answered(lab: Lab, kind: str) -> None:
    via = strand_a_write(lab, kind)
    scroll_and_delete_others(lab, via)
    search_beside(lab, via, {OTHER} if kind == "delete" else {STUCK, OTHER})


def scroll_and_delete_others(lab: Lab, via: int) -> None:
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


def search_beside(lab: Lab, via: int, sparse_hits: set[int]) -> None:
    query = {"using": "words", "indices": [STUCK], "vector": [1], **BRIEF}
    status, reply = lab.post("search", query, via=via)
    assert status == 200 and {hit["id"] for hit in reply["hits"]} == sparse_hits, reply
    query = {"query": [STUCK, 0], "using": "photo", "with_vector": True, "limit": 3}
    status, reply = lab.call("POST", "/collections/c/points/query?timeout=2", query, via=via)
    assert status == 200 and len(reply["result"]["points"]) == 3, reply
