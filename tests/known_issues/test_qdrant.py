"""What no comparison with the local mode of Qdrant's client can show."""

import random
import re
import uuid
from concurrent.futures import ThreadPoolExecutor

from lab import matching, old_build, points

from harness import TRELLIS, eventually

POINTS, PLANE = "/collections/c/points", {"size": 2, "distance": "Euclid"}
UUIDS = [uuid.uuid5(uuid.NAMESPACE_URL, str(n)) for n in range(12)]


def qdrant(lab, path, via=0, **body):
    return lab.ok("POST", POINTS + path, body, via)["result"]


def test_an_id_names_the_point_that_is_spelt_so_and_otherwise_the_uuid(lab):
    def stored():
        return {one["id"]: one["payload"] for one in qdrant(lab, "/scroll", limit=99)["points"]}

    lab.up(1)
    lab.create(id_type="string")
    twin, digest, new = str(UUIDS[0]), UUIDS[0].hex, UUIDS[1]
    lab.save("upsert", [{"id": id, "vector": [1, 2]} for id in (twin, digest)])
    changed = [{"id": id, "vector": [3, 4], "payload": {"a": 1}} for id in (digest, new.hex)]
    lab.ok("PUT", POINTS, {"points": changed})
    qdrant(lab, "/payload", points=[digest, new.hex], payload={"b": 2})
    qdrant(lab, "/payload", filter={"must": {"has_id": [digest, new.hex]}}, payload={"c": 3})
    assert stored() == {twin: {}} | dict.fromkeys([digest, str(new)], {"a": 1, "b": 2, "c": 3})
    assert [one["id"] for one in qdrant(lab, "", ids=[digest, twin.upper()])] == [digest, twin]
    assert lab.ok("GET", f"{POINTS}/{digest}")["result"]["id"] == digest
    for query in [digest, {"recommend": {"positive": [digest]}}]:
        assert [one["id"] for one in qdrant(lab, "/query", query=query)["points"]] == [
            str(new),
            twin,
        ]
    qdrant(lab, "/delete", points=[digest, new.hex])
    assert stored() == {twin: {}}


def test_a_scroll_keeps_its_place_if_the_next_point_is_deleted(lab):
    lab.up(1)
    lab.create(id_type="string")
    ids = [id for one in UUIDS for id in (one.hex, str(one).upper(), f"exactly:{one}")]
    lab.save("upsert", [{"id": id, "vector": [1, 2]} for id in ids])
    ids, offset = [one["id"] for one in lab.ask("scroll")["points"]], None
    for at in range(0, len(ids), 3):
        page = qdrant(lab, "/scroll", limit=2, offset=offset)
        assert [one["id"] for one in page["points"]] == ids[at : at + 2]
        lab.save("delete", [ids[at + 2]])
        offset = page["next_page_offset"]


def test_groups_are_not_held_to_the_limits_of_a_filter(lab):
    lab.up(1)
    lab.create()
    lab.save(
        "upsert", points(range(99), lambda id: {"g": 0.5 if id % 3 else str(id).ljust(20_000)})
    )
    wide = {"must_not": matching("a", value=1)["must"] * 128}
    for query in [[0, 0], None]:
        found = qdrant(lab, "/query/groups", query=query, group_by="g", limit=50, filter=wide)
        assert [group["hits"][0]["id"] for group in found["groups"]] == list(range(0, 99, 3))


def test_groups_have_one_version_of_each_point_while_all_are_overwritten(lab):
    def write():
        new = [
            {
                "id": id,
                "vector": [chance.random(), 0],
                "payload": {"g": [chance.randrange(30), "all"]},
            }
            for id in range(60)
        ]
        lab.ok("PUT", POINTS, {"points": new})

    chance = random.Random(1)
    lab.up(1)
    lab.create()
    write()
    query = {"query": [0, 0], "group_by": "g", "limit": 18, "group_size": 3}
    with ThreadPoolExecutor(1) as pool:
        for _ in range(60):
            writing = pool.submit(write)
            groups = qdrant(lab, "/query/groups", **query)["groups"]
            hits = [(hit["id"], hit["score"]) for one in groups for hit in one["hits"]]
            ids = [hit["id"] for one in groups if one["id"] != "all" for hit in one["hits"]]
            assert len(set(hits)) == len(dict(hits)) and len(set(ids)) == len(ids), groups
            writing.result()


def test_a_call_that_says_too_little_or_too_much_changes_nothing(lab):
    lab.up(1)
    lab.create()
    lab.save("upsert", points([3], lambda _: {"a": [{"b": 1}]}))
    unfilled = {"must": {"nested": {"key": "a", "filter": matching("b", **{"except": []})}}}
    for method, path, body in [
        ("POST", "/v1/collections/c/delete-by-filter", {"filter": {"must": [{}]}}),
        ("POST", f"{POINTS}/delete", {"filter": unfilled}),
        ("POST", f"{POINTS}/delete", {"points": [3], "keys": ["a"]}),
        ("POST", f"{POINTS}/delete", {"points": ["3"]}),
        ("POST", f"{POINTS}/payload/clear", {"points": [3], "keys": ["c"]}),
        ("POST", f"{POINTS}/query", {"prefetch": {"query": [0, 0]}}),
        ("POST", f"{POINTS}/query/groups", {"query": [0, 0], "group_by": "a", "offset": 1}),
        # What a client makes of deleting the index on "..".
        ("DELETE", "/collections/c/", None),
        ("PUT", "/collections/d", {"vectors": {"a": PLANE}, "sparse_vectors": {"a": {}}}),
    ]:
        assert lab.call(method, path, body)[0] == 400, body
    assert lab.ask("count", filter=matching("a.b", value=1))["count"] == 1
    advised = {"must": {"is_empty": {"key": "no_such_field"}}}
    assert lab.ask("delete-by-filter", filter=advised)["count"] == 1


def test_a_short_vector_keeps_its_direction_in_float16(lab):
    lab.up(1)
    lab.ok(
        "PUT",
        "/collections/c",
        {"vectors": {"size": 2, "distance": "Cosine", "datatype": "float16"}},
    )
    lab.ok("PUT", POINTS, {"points": [{"id": 1, "vector": [4e-8, 2.9e-8]}]})
    [hit] = qdrant(lab, "/query", query=[4, 2.9])["points"]
    assert hit["score"] > 0.999
    assert qdrant(lab, "/query", query=[4, 2.9], score_threshold=hit["score"])["points"] == []


def test_a_server_that_was_cut_off_writes_to_the_collection_that_now_has_the_name(lab):
    lab.up(3)
    lab.create(dim=3)
    lab.cut((2, 0), (2, 1))
    lab.ok("DELETE", "/collections/c")
    lab.ok("PUT", "/collections/c", {"vectors": PLANE})
    # These do not fit the collection that the server knows, so it waits for a lookup.
    batches = [points([2]), points(range(10, 20), lambda _: {"a": "x" * 20_000})]
    replies = [lab.send("PUT", POINTS, {"points": batch}, via=2) for batch in batches]
    lab.cut()
    replies = [receive() for receive in replies]
    assert [status for status, _ in replies] == [200, 200], replies
    assert qdrant(lab, "/count")["count"] == 11


def test_a_server_that_was_paused_calls_the_collection_that_now_has_the_name(lab):
    lab.up(3)
    lab.create(dim=3)
    calls = [
        ("PUT", POINTS, {"points": points([2])}),
        ("PUT", POINTS, {"points": points(range(10, 20), lambda _: {"a": "x" * 20_000})}),
        ("POST", f"{POINTS}/query", {"query": [0, 0]}),
        ("POST", POINTS, {"ids": [1]}),
        ("POST", f"{POINTS}/scroll", {}),
        ("POST", f"{POINTS}/count", {}),
        ("POST", f"{POINTS}/delete", {"points": [3]}),
    ]
    with lab.paused(2):
        lab.ok("DELETE", "/collections/c")
        lab.ok("PUT", "/collections/c", {"vectors": PLANE})
        lab.ok("PUT", POINTS, {"points": points([1])})
        replies = [lab.send(*call, via=2) for call in calls]
    for (method, path, body), receive in zip(calls, replies, strict=True):
        status, reply = receive()
        # A write that has waited through a pause is refused for that reason alone.
        if (method == "PUT" or path.endswith("delete")) and "been paused" in str(reply):
            assert status == 503
            lab.ok(method, path, body, via=2)
        else:
            assert status == 200, (path, str(reply)[:200])


def test_each_failed_search_or_write_counts_once_for_its_collection(lab):
    def failures(kind):
        line = (
            rf'trellis_collection_{kind}_total{{collection="c",outcome="(?!full|saved)\w+"}} (\d+)'
        )
        return sum(map(int, re.findall(line, lab.ok("GET", "/metrics"))))

    lab.up(3)
    lab.create()
    lab.save("upsert", points([1]))
    before = failures("writes")
    lab.kill(1, 2)
    assert lab.call("POST", f"{POINTS}/count?timeout=2", {})[0] >= 500
    for path, body in [
        ("recommend", {"positive": [1]}),
        ("query", {}),
        ("payload", {"points": [1], "payload": {"a": 1}}),
        ("delete", {"filter": {}}),
        ("delete", {"points": [1]}),
    ]:
        assert lab.call("POST", f"{POINTS}/{path}?timeout=1", body)[0] >= 500
    assert (failures("searches"), failures("writes") - before) == (2, 3)


def test_ids_filters_and_groups_work_beside_older_servers(lab):
    lab.up(5, program=old_build("5b5237a6"))
    lab.ok("PUT", "/collections/c", {"vectors": PLANE})
    stored = points(range(30), lambda id: {"a": [{"g": 0.5 if id % 10 else id}]})
    lab.ok("PUT", POINTS, {"points": [*stored, {"id": UUIDS[0].hex, "vector": [0, 0]}]})
    # One of these has no replica, and so sends its filters to other servers.
    for server in (4, 3, 2, 1):
        lab.kill(server)
        lab.start(server, program=TRELLIS)
        lab.await_ready(server)
        [point] = qdrant(lab, "", server, ids=[UUIDS[0].hex])
        assert point["id"] == str(UUIDS[0])
        whole = matching("a[].g", **{"except": [0.5]})
        assert qdrant(lab, "/count", server, filter=whole)["count"] == 3
        assert len(qdrant(lab, "/query", server, query=[0, 0], filter=whole)["points"]) == 3
        found = qdrant(lab, "/query/groups", server, query=[0, 0], group_by="a[].g", limit=3)
        assert [group["id"] for group in found["groups"]] == [0, 10, 20]


def test_a_uuid_index_compares_values_in_every_call(lab):
    def ids(reply):
        return sorted(point["id"] for point in reply["points"])

    lab.up(3)
    lab.ok("PUT", "/collections/c", {"vectors": PLANE})
    one, other = UUIDS[:2]
    owners = [str(one), str(one).upper(), one.hex, str(other), other.hex, "from before"]
    lab.ok("PUT", POINTS, {"points": points(range(6), lambda id: {"owner": owners[id]})})
    lab.ok("PUT", "/collections/c/index", {"field_name": "owner", "field_schema": "uuid"})
    for via, spelling in enumerate(owners[:3]):
        owned = matching("owner", value=spelling)
        assert ids(qdrant(lab, "/query", via, query=[0, 0], filter=owned)) == [0, 1, 2]
        assert ids(qdrant(lab, "/scroll", via, filter=owned)) == [0, 1, 2]
        assert qdrant(lab, "/count", via, filter=owned)["count"] == 3
        hits = lab.ask("search", via=via, vector=[0, 0], filter=owned, deadline_ms=20_000)["hits"]
        assert [hit["id"] for hit in hits] == ["0", "1", "2"]
    groups = qdrant(lab, "/query/groups", query=[0, 0], group_by="owner")["groups"]
    assert [group["id"] for group in groups] == owners
    assert lab.call("PUT", POINTS, {"points": points([9], lambda _: {"owner": "no"})})[0] == 400
    qdrant(lab, "/delete", filter={"must_not": matching("owner", any=[one.hex])["must"]})
    assert ids(qdrant(lab, "/scroll")) == [0, 1, 2]


def test_a_scroll_begins_only_where_its_offset_has_a_place(lab):
    def scroll(**body):
        page = qdrant(lab, "/scroll", **body)
        return [point["id"] for point in page["points"]], page["next_page_offset"]

    lab.up(1)
    lab.ok("PUT", "/collections/c", {"vectors": PLANE})
    lab.ok("PUT", POINTS, {"points": [{"id": str(id), "vector": [1, 2]} for id in UUIDS]})
    listed, _ = scroll(limit=99)
    assert sorted(listed) == sorted(map(str, UUIDS))
    assert scroll(limit=99, offset=str(uuid.UUID(int=0)))[0] == listed
    assert scroll(limit=99, offset=listed[3].upper())[0] == listed[3:]
    status, reply = lab.call("POST", f"{POINTS}/scroll", {"offset": str(uuid.UUID(int=1 << 127))})
    assert status == 400 and "next_page_offset" in str(reply)

    _, offset = scroll(limit=5)
    assert str(uuid.UUID(offset)) == listed[5]
    qdrant(lab, "/delete", points=[offset])
    assert scroll(limit=99, offset=offset) == (listed[6:], None)


def test_an_index_keeps_its_name_and_counts_the_points_that_have_it(lab):
    def indexes():
        return lab.ok("GET", "/collections/c")["result"]["payload_schema"]

    def counts(points):
        return indexes() == {"offers[].price": {"data_type": "integer", "points": points}}

    lab.up(3)
    lab.ok("PUT", "/collections/c", {"vectors": PLANE})
    offers = points(range(10), lambda id: {"offers": [{"price": price} for price in range(id % 3)]})
    lab.ok("PUT", POINTS, {"points": offers})
    index = {"field_name": "offers[].price", "field_schema": "integer"}
    lab.ok("PUT", "/collections/c/index", index)
    eventually(lambda: counts(6))
    qdrant(lab, "/delete", filter=matching("offers[].price", value=1))
    eventually(lambda: counts(3))
    wrong = points([9], lambda _: {"offers": [{"price": "free"}]})
    assert lab.call("PUT", POINTS, {"points": wrong})[0] == 400
    lab.ok("DELETE", "/collections/c/index/offers%5B%5D.price")
    assert indexes() == {}


def test_more_copies_than_trellis_keeps_are_refused(lab):
    lab.up(1)
    for more in [{"replication_factor": 4}, {"write_consistency_factor": 3}]:
        assert lab.call("PUT", "/collections/c", {"vectors": PLANE, **more})[0] == 400
        assert lab.call("PATCH", "/collections/c", {"params": more})[0] == 400
    enough = {"replication_factor": 3, "write_consistency_factor": 2}
    lab.ok("PUT", "/collections/c", {"vectors": PLANE, **enough})
