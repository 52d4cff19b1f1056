"""Qdrant's JavaScript client gets from a cluster what the Python client's local mode gives."""

import json
import subprocess
from pathlib import Path

import pytest
from qdrant_client import QdrantClient, models
from shop import FILTERS, IDS, QUERY, assert_same, points


@pytest.mark.parametrize("distance", ["Cosine", "Euclid", "Dot"])
def test_the_results_are_those_of_the_local_mode(cluster, distance):
    local, name, steps = QdrantClient(":memory:"), distance, []

    def step(method, body, expected=None):
        steps.append(([method, name, body], expected))

    def query(query=QUERY, **options):
        return local.query_points(name, query, **{"with_payload": False} | options)

    vectors = {"size": 8, "distance": distance}
    step(
        "createCollection",
        {"vectors": vectors},
        local.create_collection(name, models.VectorParams(**vectors)),
    )
    step("createPayloadIndex", {"field_name": "seller", "field_schema": "keyword"})
    step("upsert", {"points": list(points())})
    local.upsert(name, [models.PointStruct(**point) for point in points()])
    step("setPayload", {"payload": {"price": 30}, "points": [0, 3]})
    local.set_payload(name, {"price": 30}, [0, 3])
    for wanted in FILTERS:
        typed = models.Filter.model_validate(wanted)
        expected = query(query_filter=typed, with_payload=True)
        step("query", {"query": QUERY, "filter": wanted, "with_payload": True}, expected)
        step("count", {"filter": wanted}, local.count(name, typed))
    step(
        "search",
        {"vector": QUERY, "with_vector": True},
        query(with_payload=True, with_vectors=True).points,
    )
    step("searchBatch", {"searches": [{"vector": QUERY, "limit": 3}]}, [query(limit=3).points])
    step("queryBatch", {"searches": [{"query": 5}]}, [query(5)])
    examples = {"positive": [1, 2], "negative": [3]}
    step(
        "recommend",
        examples,
        query(models.RecommendQuery(recommend=examples), with_payload=True).points,
    )
    groups = local.query_points_groups(name, "seller", QUERY, with_payload=False)
    step("queryGroups", {"query": QUERY, "group_by": "seller"}, groups)
    step("retrieve", {"ids": [7, IDS[-1]]}, local.retrieve(name, [7, IDS[-1]]))
    step("delete", {"points": IDS[250:]})
    local.delete(name, IDS[250:])
    step("delete", {"filter": FILTERS[1]})
    local.delete(name, models.Filter.model_validate(FILTERS[1]))
    page, offset = local.scroll(name, limit=4, offset=20)
    step("scroll", {"limit": 4, "offset": 20}, {"points": page, "next_page_offset": offset})
    step("deleteCollection", {}, True)
    step("collectionExists", {}, {"exists": False})

    command = ["node", Path(__file__).with_name("calls.js"), cluster.urls[0]]
    calls = json.dumps([["versionInfo"], *(call for call, _ in steps)])
    version, *results = json.loads(subprocess.check_output(command, input=calls, text=True))
    assert version["title"].startswith("Trellis")
    for result, (_, expected) in zip(results, steps, strict=True):
        assert_same(
            result, {"operation_id": 0, "status": "completed"} if expected is None else expected
        )
