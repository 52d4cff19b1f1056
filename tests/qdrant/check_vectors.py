"""Named and sparse vectors, prefetches and BM25, against the client's own exact local mode."""

import math
import re
from collections import Counter
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from qdrant_client import QdrantClient, models
from shop import FILTERS, IDS, OTHER, PROTOCOLS, QUERY, as_sent, assert_same, connect, points

from harness import Cluster, random_vectors

DENSE = {
    "photo": models.VectorParams(size=8, distance="Dot"),
    "title": models.VectorParams(size=8, distance="Cosine"),
}
SPARSE = {"plain": models.SparseVectorParams(), "rare": models.SparseVectorParams(modifier="idf")}
TERMS = models.SparseVector(indices=[3, 17, 29], values=[0.5, 2.0, -0.25])
QUERIES = {"photo": QUERY, "title": QUERY, "plain": TERMS, "rare": TERMS}


def with_vectors() -> Iterator[models.PointStruct]:
    rng = np.random.default_rng(5)
    for point, title in zip(points(), random_vectors(len(IDS), seed=6).tolist(), strict=True):
        indices = sorted(rng.choice(40, 5, replace=False).tolist())
        terms = models.SparseVector(indices=indices, values=rng.random(5, np.float32).tolist())
        vectors = {"photo": point["vector"], "title": title, "plain": terms, "rare": terms}
        kept = {name: vector for name, vector in vectors.items() if rng.random() < 0.7}
        yield models.PointStruct(**point | {"vector": kept})


@pytest.fixture(params=PROTOCOLS)
def protocol(request: pytest.FixtureRequest) -> str:
    return request.param


@pytest.fixture
def remote(cluster: Cluster, protocol: str) -> Iterator[QdrantClient]:
    yield (client := connect(cluster.urls[0], protocol, cloud_inference=True))
    client.delete_collection("c")


def test_they_are_searched_fused_and_changed(remote: QdrantClient, protocol: str) -> None:
    clients = [remote, QdrantClient(":memory:")]

    def each(call: str, *args: Any, **options: Any) -> list[Any]:
        return [getattr(client, call)("c", *args, **options) for client in clients]

    def same(call: str, *args: Any, **options: Any) -> None:
        assert_same(*as_sent(each(call, *args, **options), protocol))

    def compare() -> None:
        same("retrieve", IDS, with_vectors=True)
        for name, query in QUERIES.items():
            same("count", models.Filter(must=models.HasVectorCondition(has_vector=name)))
            for chosen in [None, models.Filter.model_validate(FILTERS[0])]:
                same("query_points", query, using=name, query_filter=chosen, with_vectors=["title"])
        branches = [models.Prefetch(query=QUERIES[name], using=name) for name in ["title", "rare"]]
        same("query_points", QUERY, using="photo", prefetch=branches)
        for fusion in ["rrf", "dbsf"]:
            both = each("query_points", models.FusionQuery(fusion=fusion), None, branches, limit=20)
            assert_same(*({str(hit.id): hit.score for hit in one.points} for one in both))

    same("create_collection", DENSE, SPARSE)
    each("upsert", list(with_vectors()))
    compare()
    changed = random_vectors(50, seed=7).tolist()
    vectors = [models.PointVectors(id=id, vector={"title": changed[id]}) for id in range(50)]
    each("update_vectors", vectors)
    each("delete_vectors", ["photo", "rare"], IDS[25:100])
    each("set_payload", {"price": 30, "stock": True}, IDS[::4])
    each("delete", IDS[::9])
    compare()

    pairs = [models.ContextPair(positive=2, negative=OTHER)]
    for query in [
        *(
            models.RecommendQuery(
                recommend={"positive": [1, QUERY], "negative": [2], "strategy": by}
            )
            for by in ["best_score", "sum_scores"]
        ),
        models.DiscoverQuery(discover={"target": QUERY, "context": pairs}),
    ]:
        same("query_points", query, using="title", with_payload=True)
    both = each("query_points", models.ContextQuery(context=pairs), "title", limit=len(IDS))
    assert_same(*({str(hit.id): hit.score for hit in one.points} for one in both))
    each("set_payload", {"name": "new", "rank": 1}, IDS[1:9], key="maker")
    each("delete_payload", ["maker.since", "price"], IDS[5:9])
    same("retrieve", IDS[:20])
    same("query_points_groups", "sizes[].eu", QUERY, "photo", with_lookup="c", limit=3)


def test_a_terms_rarity_is_right_among_many_other_terms(remote: QdrantClient) -> None:
    """The matches have more terms than a facet may count. Every tenth is too long to index."""
    count, common, rare = 1500, 2**31, 2**31 + 1

    def point(id: int) -> models.PointStruct:
        own = range(300 * id, 300 * id + (200 if id % 10 else 300))
        indices = [*own, common, *[rare][: id % 3 == 0]]
        terms = models.SparseVector(indices=indices, values=[1] * len(indices))
        return models.PointStruct(id=id, vector={"rare": terms})

    remote.create_collection("c", {}, SPARSE)
    remote.upload_points("c", map(point, range(count)), batch_size=500, wait=True)
    query = models.SparseVector(indices=[common, rare], values=[1, 1])
    rarity = [math.log(1 + (count - having + 0.5) / (having + 0.5)) for having in (count, 500)]
    exact, found = models.SearchParams(exact=True), []
    for offset in (0, 20, 40):
        page = {"limit": 20, "offset": offset, "search_params": exact}
        found += remote.query_points("c", query, using="rare", **page).points
    assert [hit.score for hit in found] == pytest.approx([sum(rarity)] * 60, rel=1e-5)
    # They all tie, and no page repeats one.
    assert len({hit.id for hit in found if hit.id % 3 == 0}) == 60


def test_mmr_breaks_ties_as_qdrant_does(remote: QdrantClient) -> None:
    """With a diversity of 1 only the distances between the points count, and many are equal."""
    rows = [models.PointStruct(id=id, vector=[id // 4, id % 4]) for id in range(16)]
    query = models.NearestQuery(nearest=[-0.3, -0.11], mmr=models.Mmr(diversity=1))
    found = []
    for client in (QdrantClient(":memory:"), remote):
        client.create_collection("c", models.VectorParams(size=2, distance="Euclid"))
        client.upsert("c", rows)
        found.append([hit.id for hit in client.query_points("c", query, limit=16).points])
    assert found[0] == found[1]


def test_a_query_of_a_batch_can_fail_by_itself(remote: QdrantClient) -> None:
    remote.create_collection("c", DENSE["photo"])
    remote.upsert("c", [models.PointStruct(id=1, vector=QUERY)])
    requests = [models.QueryRequest(query=query) for query in (7, QUERY, [1.0])]
    absent, sound, short = remote.query_batch_points("c", requests, on_error="fail_query")
    assert (absent.points, absent.error.code, absent.error.point_id) == ([], "point_not_found", 7)
    assert ([hit.id for hit in sound.points], sound.error) == ([1], None)
    assert short.error.code == "bad_request"
    with pytest.raises(Exception, match="No point with id 7 found"):
        remote.query_batch_points("c", requests, on_error="fail_batch")


def test_bm25_ranks_real_text_as_its_formula_does(remote: QdrantClient) -> None:
    pages = sorted((Path(__file__).parents[2] / "docs").glob("*.md"))
    texts = [line for page in pages for line in page.read_text().splitlines() if len(line) > 80]
    bags = [Counter(re.findall(r"[^\W_]+", text.lower())) for text in texts]
    usual = sum(bag.total() for bag in bags) / len(bags)

    def document(text: str) -> models.Document:
        options = {"language": "none", "avg_len": usual}
        return models.Document(text=text, model="qdrant/bm25", options=options)

    remote.create_collection("c", {}, SPARSE)
    rows = [models.PointStruct(id=id, vector={"rare": document(t)}) for id, t in enumerate(texts)]
    remote.upsert("c", rows)
    for query in ["restore a backup", "the leader of a partition", "why is recall low"]:
        scores = np.zeros(len(bags))
        for word in query.split():
            counts = np.array([bag[word] for bag in bags])
            having, lengths = np.count_nonzero(counts), np.array([bag.total() for bag in bags])
            rarity = math.log(1 + (len(bags) - having + 0.5) / (having + 0.5))
            scores += rarity * counts * 2.2 / (counts + 1.2 * (0.25 + 0.75 * lengths / usual))
        hits = remote.query_points("c", document(query), using="rare", limit=20).points
        assert [hit.score for hit in hits] == pytest.approx(np.sort(scores)[:-21:-1], rel=1e-5)
        assert [hit.score for hit in hits] == pytest.approx(scores[[h.id for h in hits]], rel=1e-5)


def test_an_empty_vector_is_no_document(remote: QdrantClient) -> None:
    """Qdrant's engine leaves it out of the IDF, though the local mode does not."""
    terms = [models.SparseVector(indices=it, values=[1] * len(it)) for it in ([1], [2], [], [], [])]
    remote.create_collection("c", {}, SPARSE)
    remote.upsert(
        "c", [models.PointStruct(id=id, vector={"rare": t}) for id, t in enumerate(terms)]
    )
    [hit] = remote.query_points("c", terms[0], using="rare").points
    assert hit.score == pytest.approx(math.log(1 + 1.5 / 1.5))


def test_exact_pages_show_each_of_many_equal_vectors_once(remote: QdrantClient) -> None:
    """They come in several batches, so they are not stored in the order of their ids."""
    pictures, exact = random_vectors(10, seed=8).tolist(), models.SearchParams(exact=True)
    remote.create_collection("c", models.VectorParams(size=8, distance="Euclid"))
    for ids in np.random.default_rng(8).permutation(1000).reshape(10, -1).tolist():
        remote.upsert("c", [models.PointStruct(id=id, vector=pictures[id % 10]) for id in ids])
    for first, picture in enumerate(pictures):
        page = partial(remote.query_points, "c", picture, limit=10, search_params=exact)
        found = [hit.id for offset in range(0, 100, 10) for hit in page(offset=offset).points]
        assert sorted(found) == list(range(first, 1000, 10))
