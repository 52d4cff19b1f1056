"""Groups under every kind of query, where a few groups have all of the nearest points."""

from collections.abc import Iterator
from typing import Any

import numpy as np
import pytest
from qdrant_client import QdrantClient, models
from shop import connect

from harness import Cluster

NEAR, WORDS = [0.0, 0.0], models.SparseVector(indices=[1], values=[1])
# How many points each document has, nearest first. The nearest of all are in none.
SIZES = {None: 60, 0: 1100, 1: 1, 2: 60, 3: 2, 4: 60, 5: 60}
BOTH = [
    models.Prefetch(query=NEAR, using="text", limit=4),
    models.Prefetch(query=WORDS, using="words", limit=4),
]
QUERIES: dict[str, dict[str, Any]] = {
    "rrf": {"prefetch": BOTH, "query": models.FusionQuery(fusion="rrf")},
    "dbsf": {"prefetch": BOTH[1:], "query": models.FusionQuery(fusion="dbsf")},
    "ranked again": {"prefetch": BOTH, "query": NEAR, "using": "text"},
    "nested": {
        "prefetch": models.Prefetch(prefetch=BOTH, query=models.FusionQuery(fusion="rrf"), limit=2),
        "query": WORDS,
        "using": "words",
    },
    "mmr": {"query": models.NearestQuery(nearest=NEAR, mmr={"diversity": 0}), "using": "text"},
    "sum_scores": {
        "query": models.RecommendQuery(recommend={"positive": [NEAR], "strategy": "sum_scores"}),
        "using": "text",
    },
}
DOCUMENTS = [doc for doc, size in SIZES.items() for _ in range(size)]


@pytest.fixture(scope="module")
def remote(cluster: Cluster) -> Iterator[QdrantClient]:
    def point(id: int, doc: int | None) -> models.PointStruct:
        words = models.SparseVector(indices=[1], values=[2000 - id])
        vectors = {"text": [id / 100, 0.0], "words": words}
        return models.PointStruct(id=id, vector=vectors, payload={"doc": doc, "odd": id % 2})

    client = connect(cluster.urls[0], "rest")
    dense = {"text": models.VectorParams(size=2, distance="Euclid")}
    client.create_collection("chunks", dense, {"words": models.SparseVectorParams()})
    client.upsert("chunks", [point(*one) for one in enumerate(DOCUMENTS)])
    yield client
    client.delete_collection("chunks")


@pytest.mark.parametrize("is_filtered", [False, True])
@pytest.mark.parametrize("kind", QUERIES)
def test_no_group_is_missing_or_short(remote: QdrantClient, kind: str, is_filtered: bool) -> None:
    odd = models.Filter(must=models.FieldCondition(key="odd", match={"value": 1}))
    expected: dict[int, list[int]] = {}
    for id, doc in enumerate(DOCUMENTS):
        if doc is not None and (id % 2 or not is_filtered):
            expected.setdefault(doc, []).append(id)
    for limit in (4, 10):
        options = {"limit": limit, "group_size": 3, "query_filter": odd if is_filtered else None}
        groups = remote.query_points_groups("chunks", "doc", **QUERIES[kind], **options).groups
        found = [(group.id, [hit.id for hit in group.hits]) for group in groups]
        assert found == [(doc, ids[:3]) for doc, ids in expected.items()][:limit]
        if "fusion" in str(QUERIES[kind]["query"]):
            assert np.all(np.diff([group.hits[0].score for group in groups]) <= 0)
