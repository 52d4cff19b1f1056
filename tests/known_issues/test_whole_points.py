"""A point is one point, whichever of its vectors is searched, and whichever it lacks."""

import itertools
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from lab import Lab, matching, old_build

from harness import TRELLIS, eventually, random_vectors

PATIENT = {"deadline_ms": 20_000}
TWO_VECTORS = {"vectors": {"photo": {"dim": 2}, "title": {"dim": 2}}}
COLLECTION = "/v1/collections/c"
QDRANT_POINTS = "/collections/c/points"


def whole(id: int, n: int = 0) -> dict[str, Any]:
    return {"id": id, "vectors": {"photo": [id, n], "title": [n, id]}, "payload": {"n": n}}


def search(lab: Lab, using: str, **more: Any) -> list[dict[str, Any]]:
    reply = lab.ask("search", using=using, vector=[0, 0], with_payload=True, **PATIENT, **more)
    return reply["hits"]


def count_steps_back(lab: Lab, earlier: list[Callable[[], list[dict[str, Any]]]]) -> int:
    """How often a search by `title` is behind an earlier read, while one point is overwritten."""
    lab.up(3)
    lab.ok("PUT", COLLECTION, TWO_VECTORS)
    lab.save("upsert", [whole(1)])
    with ThreadPoolExecutor(1) as pool:
        writing = pool.submit(lambda: [lab.save("upsert", [whole(1, n)]) for n in range(1, 200)])
        back = 0
        for read in itertools.takewhile(lambda _: not writing.done(), itertools.cycle(earlier)):
            shown = [point["payload"]["n"] for point in read() + search(lab, "title")]
            back += shown != sorted(shown)
        writing.result()
    return back


def test_no_search_goes_back_behind_a_get_or_a_search_by_the_same_vector(lab: Lab) -> None:
    earlier = [
        lambda: lab.ask("get", ids=[1])["points"],
        lambda: search(lab, "title", filter={"must": [{"has_id": [1]}]}),
    ]
    assert count_steps_back(lab, earlier) == 0


def test_no_search_goes_back_behind_a_search_by_another_vector(lab: Lab) -> None:
    assert count_steps_back(lab, [lambda: search(lab, "photo")]) == 0


@pytest.mark.parametrize("with_payload", [False, True])
def test_a_search_has_the_next_nearest_in_place_of_points_that_another_has_shown_to_be_gone(
    lab: Lab, with_payload: bool
) -> None:
    lab.up(3)
    lab.ok("PUT", COLLECTION, TWO_VECTORS | {"fields": {"n": "integer"}})
    lab.save("upsert", [whole(id) for id in range(100)])
    query = {"using": "title", "vector": [0, 0], "k": 3, "with_payload": with_payload, **PATIENT}
    with ThreadPoolExecutor(1) as pool:
        for id in range(90):
            far = [whole(id, 1000)]
            write = ["delete", [id]] if id % 2 else ["upsert", far]
            writing = pool.submit(lab.save, *write, via=1)
            shown = {"must": [{"has_id": [id]}, *matching("n", value=0)["must"]]}
            while search(lab, "photo", filter=shown):
                pass
            reply = lab.ask("search", **query)
            assert [hit["id"] for hit in reply["hits"]] == [id + 1, id + 2, id + 3], reply
            assert not reply["partial"]
            writing.result()


def test_a_delete_by_filter_waits_for_a_delete_that_only_the_first_graph_has(lab: Lab) -> None:
    lab.up(3)
    lab.ok("PUT", COLLECTION, TWO_VECTORS | {"fields": {"n": "integer"}})
    with ThreadPoolExecutor(1) as pool:
        for id in range(60):
            lab.save("upsert", [whole(id)])
            first = pool.submit(lab.ask, "delete", ids=[id], via=1)
            while search(lab, "photo") and not first.done():
                pass
            lab.ask("delete-by-filter", filter=matching("n", value=0), **PATIENT)
            assert search(lab, "title") == []
            first.result()
    assert lab.ask("check")["mismatched"] == 0


def test_a_server_that_wakes_counts_the_points_in_slots_that_were_used_again(lab: Lab) -> None:
    lab.up(3)
    lab.create(fields={"n": "integer"})

    def insert(ids: range) -> None:
        lab.save("upsert", [{"id": id, "vector": [id, 0], "payload": {"n": 0}} for id in ids])

    insert(range(1000))
    for oldest in range(0, 4000, 1000):
        with lab.paused(2):
            for first in range(oldest, oldest + 1000, 50):
                lab.save("delete", [*range(first, first + 50)])
                insert(range(first + 1000, first + 1050))
                time.sleep(0.15)
            count = {"filter": matching("n", value=0), **PATIENT}
            replies = [lab.send("POST", f"{COLLECTION}/count", count, via=2) for _ in range(4)]
            time.sleep(0.2)
        counts = [reply["count"] for status, reply in (get() for get in replies) if status == 200]
        lab.await_whole()
        assert set(counts) <= {1000}


def test_only_a_call_that_stores_a_point_with_no_vector_makes_vectors_optional(lab: Lab) -> None:
    lab.up(1)
    lab.create(id_type="string")
    bare, wrong = {"id": 1, "vector": {}}, {"id": 2, "vector": [1, 2, 3]}
    nothing = {"vector": [""], "filter": matching("n", value=1)}
    assert lab.call("PUT", QDRANT_POINTS, {"points": [bare, wrong]})[0] == 400
    lab.ok("PUT", QDRANT_POINTS, {"points": [bare], "update_mode": "update_only"})
    lab.ok("POST", f"{QDRANT_POINTS}/vectors/delete", nothing)
    assert not lab.ok("GET", COLLECTION).get("optional_vector")
    lab.ok("PUT", QDRANT_POINTS, {"points": [bare]})
    eventually(lambda: lab.ok("GET", COLLECTION).get("optional_vector"))
    lab.ok("PUT", QDRANT_POINTS, {"points": [{"id": 2, "vector": [9, 9]}]})
    found = lab.ok("POST", f"{QDRANT_POINTS}/query", {"query": [0, 0], "with_vector": True})
    assert [hit["id"] for hit in found["result"]["points"]] == [2]


def stop_the_metadata(lab: Lab) -> tuple[int, list[int]]:
    """Kills a majority of its voters, and returns a live holder of the collection, and the dead."""
    holders = lab.ok("GET", "/v1/cluster")["partitions"][0]["replicas"]
    # The first five servers are the metadata's voters.
    victims = sorted(range(5), key=holders.__contains__)[:3]
    lab.kill(*victims)
    via = min(set(holders) - set(victims))
    eventually(lambda: not lab.ok("GET", "/v1/cluster", via=via).get("metadata_has_leader"))
    return via, victims


def test_a_point_with_no_vector_is_exported_though_a_crash_kept_it_from_the_metadata(
    lab: Lab,
) -> None:
    lab.up(7, memory="256MiB")
    lab.create(id_type="string")
    lab.save("upsert", [{"id": "2", "vector": [9, 9]}])
    via, victims = stop_the_metadata(lab)
    bare = {"points": [{"id": 1, "vector": {}}]}
    lab.ok("PUT", QDRANT_POINTS, bare, via=via)
    lab.kill(via)
    for server in [via, *victims]:
        lab.start(server)
    lab.await_whole()
    assert lab.succeeds("export", "c.parquet")
    assert lab.succeeds("import", "c.parquet", name="again")
    assert len(lab.ask("get", name="again", ids=["1", "2"])["points"]) == 2
    eventually(lambda: lab.ok("GET", COLLECTION).get("optional_vector"))


def test_in_format_9_the_metadata_knows_of_a_point_with_no_vector_before_it_is_stored(
    lab: Lab,
) -> None:
    lab.up(7, memory="256MiB", program=old_build("fcdde5a4"))
    lab.create(id_type="string")
    lab.save("upsert", [{"id": "2", "vector": [9, 9]}])
    for server in lab.status()["partitions"][0]["replicas"]:
        lab.kill(server, number=signal.SIGTERM)
        lab.start(server, program=TRELLIS)
        lab.await_whole()
    via, _ = stop_the_metadata(lab)
    lab.save("upsert", [{"id": "3", "vector": [8, 8]}], via=via)
    assert lab.call("PUT", QDRANT_POINTS, {"points": [{"id": 1, "vector": {}}]}, via=via)[0] == 503
    assert not lab.ask("get", via=via, ids=["1"])["points"]


def test_points_with_no_vector_are_saved_and_left_out_without_the_metadata(lab: Lab) -> None:
    lab.up(7, memory="256MiB")
    lab.ok("PUT", COLLECTION, {"vectors": {"photo": {"dim": 2}}, "sparse_vectors": {"words": {}}})
    lab.save("upsert", [{"id": 0, "vectors": {"photo": [9, 9]}}])
    via, _ = stop_the_metadata(lab)
    lab.save("upsert", [{"id": id} for id in range(1, 50)], via=via)
    for more in [{}, {"exact": True}] * 5:
        assert [hit["id"] for hit in search(lab, "photo", via=via, **more)] == [0]


def test_a_point_with_no_vector_costs_other_searches_no_effort(lab: Lab) -> None:
    lab.up(1)
    lab.ok("PUT", COLLECTION, {"dim": 8, "optional_vector": True})
    rows = [{"id": id, "vector": row} for id, row in enumerate((random_vectors(5000) + 9).tolist())]
    lab.save("upsert", [*rows, {"id": 5000}])
    seeds = itertools.count(1)

    def is_cheap() -> bool:
        queries = (random_vectors(200, seed=next(seeds)) + 9).tolist()
        replies = [lab.ask("search", vector=query, trace=True, **PATIENT) for query in queries]
        return sum(reply["trace"].get("rung", 0) < 7 for reply in replies) > 100

    eventually(is_cheap)
